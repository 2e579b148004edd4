# One machine's clock moved the whole show

**Found by** the links test, in two ways. Each left the outputs dark under `schedule_ahead`.

| how it showed | cause | fix |
| --- | --- | --- |
| The senior timekeeper had `clock = "host"`. Its host stepped 37 s, or all stepped a leap second, and every node locked again. | The senior checks its host against the median of the hosts, which had stepped too. Following its own host, it lost the senior's duty never to let go. | No node on air believes a host that has stepped. The senior stays the senior, whichever host it follows. |
| A timekeeper started alone on a clock an hour behind. When it was heard, the sound ones left their time for its own. | Equal camps were ranked by the dates at which they locked, each in its own time. | Those dates are put into one time first, so the rank is by time on air. |

The second needs a measured offset, and two hubs that lock at one moment could each find the other senior. So within 40 ms, the node's id decides.

**Tests.** `HostClock.StepsOfTheTimekeepersHostsMoveShowTimeOnlyGently` and `Clock.AHubThatRestartsAloneOnAWrongClockRejoinsWhileAnotherIsLost`.
`Clock.TwoHubsThatStartedApartAtOneMomentAgreeOnOneTime` guards the tie.

**Cost.** A senior with `clock = "host"` now steers toward its host at 100 ppm, not 2,000.
