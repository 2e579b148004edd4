# A take crossed the reload that removed its camera

**Found by** the operator test. A take just after the SIGHUP was acknowledged, the file was taken too, and the output froze. A disk that stalled for 1 s made it certain.

**Cause.** A router asked its peers whether the camera was in use, then saved the file and made stills, and only then used it. Nothing held the camera meanwhile.
The answer also left out commands that were still being decided.

**Fix.** `LeavingSources` orders the two at each router. A command that it has offered counts as a use. Once it has no objection, it offers commands for that source as for an unknown camera.
The asker does so until it uses or refuses the file. Its peers do so for 3 s, or until they reload, or it withdraws. No message has changed, and neither has voting.

**Tests.** `CameraRemoval.RefusesATakeBetween*`, `CameraRemoval.AndATakeAtAboutTheSameTime*` and `CameraRemoval.ThatIsRefusedOrPutBack*`.

**Cost.** After one router alone has taken such a file, all three refuse the source for 3 s.

**A wrong guess.** The 3 s were taken to be enough. The test of reloads reloaded two routers, and 5 s later the third accepted the take, 4 times of 5. A hold now lasts for as long as both peers run
another file. `CameraRemoval.ThatTwoRoutersHaveTaken*` shows it with a preview, since in the simulator a cold take is always refused first by the other two.
