# A far standby sheds on lines that have room (open)

**Found by** the test of the media plane. After the first replica's death, a standby in another hub lost up to half of its frames, at 25 frames a second, with sizes that vary by 30% and lines of 1.35 times the load.

**Cause.** The first frames of the takeover come late and break, so the receiver takes its port for short. A large frame waits 20 to 40 ms on the lines, so the budget falls to about 1.45 copies, and it cannot grow while frames are breaking.
Divided by the standby's parity, that is a pace of 0.8. The standby then holds each frame to its last moment, where the same wait breaks it.

**Tried.** Repeats in 25 s, in the simulator, on three or four seeds:

| | capacity stated | only enforced | a port of 1.75 copies, 12 s |
| --- | --- | --- | --- |
| 6.0.0 | 243 to 263 | 149 to 203 | 125 to 128 |
| With [line queues](line-queues.md), which is kept | 122 to 164 | not run | not run |
| And the budget divided by the parity before it is halved | 61 to 97 | 146 to 176 | 124 to 125 |
| And no shedding while the port has stood idle | 57 to 87 | 171 to 254 | 171 to 180 |

Neither of the last two is kept. The fix that is left: a frame that will be sent at all should leave while it has slack, so that a wait on the line cannot break it.

**Test.** `StatedLines.KnownBugAFarStandbyShedsOnALineWithRoom`.
