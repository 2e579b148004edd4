# A take crossed the reload that removed its camera

**Found by** the operator test. A take just after the SIGHUP was acknowledged, the file was taken too, and the output froze. A disk that stalled for 1 s made it certain.

**Cause.** A router asked its peers whether the camera was in use, then saved the file and made stills, and only then used it. Nothing held the camera meanwhile.
The answer also left out commands that were still being decided.

**Fix.** `LeavingSources` orders the two at each router. A command that it has offered counts as a use. Once it has no objection, it offers commands for that source as for an unknown camera.
The asker does so until it uses or refuses the file. Its peers do so for at least 3 s, or until they reload, or it withdraws. No message has changed, and neither has voting.

**Tests.** `CameraRemoval.RefusesATakeBetween*`, `CameraRemoval.AndATakeAtAboutTheSameTime*` and `CameraRemoval.ThatIsRefusedOrPutBack*`.

**Cost.** After one router alone has taken such a file, all three refuse the source, also as a fallback, until that router goes back or is lost.

**A wrong guess.** The 3 s were taken to be enough. The test of reloads reloaded two routers, and 5 s later the third accepted the take, 4 times of 5. A hold was made to last for as long as both peers ran
another file. `CameraRemoval.ThatTwoRoutersHaveTaken*` shows it with a preview, since in the simulator a cold take is always refused first by the other two.

## One fault erased the hold

**Found by** the test of the core. With two routers reloaded, a peer's restart or pause, or 3 s without links at the third, let the take through, and the output froze. With one reloaded, so did a wait of 5 s.

**Cause.** One moment without both peers up on another file ended the hold for good.

**Fix.** A hold ends only while the router hears a peer, and none that it hears runs another file. The take was then refused in each of the four cases on real processes, run once each.

**Tests.** `LeavingSources.*`.

**Left.** A hold is only in memory, and comes only from the question. A router that restarts on the old file, or was cut off while the others reloaded, has none. `LeavingSources.KnownBug*` shows both.
By the code, a hold is also lost if the routers that asked all restart or take a further file, or if the only one is down for a while.

**Tried.** A router whose peers both ran another file offered no commands. That mended both cases. But it cannot tell what the other file changes, so an added camera had the same effect:
a desk that reached only that router got 5 of 5 takes answered `unknown`, against 5 of 5 acknowledged without the rule. It was left out. A full fix has routers tell each other which sources they lack, which changes the wire.
