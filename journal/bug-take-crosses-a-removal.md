# A take crossed the reload that removed its camera

**Found by** the operator test. A take just after the SIGHUP was acknowledged, the file was taken too, and the output froze. A disk that stalled for 1 s made it certain.

**Cause.** A router asked its peers whether the camera was in use, then saved the file and made stills, and only then used it. Nothing held the camera meanwhile.
The answer also left out commands that were still being decided.

**Fix.** `LeavingSources` orders the two at each router. A command that it has offered counts as a use. Once it has no objection, it offers commands for that source as for an unknown camera.
The asker does so until it uses or refuses the file. Its peers do so for 3 s, or until they reload, or it withdraws. No message has changed, and neither has voting.

**Tests.** `CameraRemoval.RefusesATakeBetween*`, `CameraRemoval.AndATakeAtAboutTheSameTime*` and `CameraRemoval.ThatIsRefusedOrPutBack*`.

**Cost.** After one router alone has taken such a file, all three refuse the source for 3 s, also as a fallback.

**A wrong guess.** The 3 s were taken to be enough. The test of reloads reloaded two routers, and 5 s later the third accepted the take, 4 times of 5. A hold now lasts for as long as both peers run
another file. `CameraRemoval.ThatTwoRoutersHaveTaken*` shows it with a preview, since in the simulator a cold take is always refused first by the other two.

## One fault erases the hold (open)

**Found by** the test of the core. With two routers reloaded, a peer's restart or pause, or 3 s without links at the third, let the take through, and the output froze. With one reloaded, so did a wait of 5 s.
A later test found that a reload of the unchanged file at the last router does too: 2 times of 2 with the change below, and 1 of 1 without.

**Cause.** One moment without both peers up on another file ends the hold for good, and so does any reload. A hold is only in memory, and comes only from the question,
so a router that restarts on the old file, or was cut off while the others reloaded, has none.

**Tests.** `LeavingSources.KnownBug*`.

**Tried, and taken out.** A hold ended only while the router heard a peer, and none that it heard ran another file. The take was then refused in the first four cases. But the check of that change found worse:

| what was done | what followed | with the change | without |
| --- | --- | --- | --- |
| Only the third router had a file that drops the first fallback, a camera or a still. Then the venue on air died. | No fallback in the 12 s watched, and no `fallback_dead`. The output was frozen until the replicas reloaded. | 6 of 6 | 0 of 5 |
| One router took a file without a camera, and then another new file that had it again. | Takes of it were still refused 5 s later, though all three files had it. | 3 of 3 | 0 of 2 |

By the code, only replicas propose a fallback, and their choice knows nothing of holds. So they chose the held source again and again, and never the next. Passing over a held source might cure that, and was not tried.
With the change taken out, the first case fell back in 1.3 s, in one run. `LeavingSources.DoNotStopAFallback*` fails with the change, and passes without it.

**Also tried.** A router whose peers both ran another file offered no commands. That mended the restart and the missed question. But it cannot tell what the other file changes, so an added camera had the same effect:
a desk that reached only that router got 5 of 5 takes answered `unknown`, against 5 of 5 acknowledged without the rule. It was left out. A full fix has routers tell each other which sources they lack, which changes the wire.
