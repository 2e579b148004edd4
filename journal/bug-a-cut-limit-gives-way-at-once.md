# A limit that had just been cut gave way at once

**Found by** `Lines.APolicerBelowTheUsualRateGetsFewerBytes`, when a change to the standby moved the simulator's draws. It had 100 repeats, where it allows 34.

**Cause.** After a cut, the line's own queue overflows until the gateway has thinned its load, which takes about a second. Three such samples in a row passed for a load that no shedding
could fit. So the limit gave way, the full load returned, and met the policer again. That happened twice in 6 s.

**Fix.** Overflows count only from 1.5 s after a cut.

**Test.** `FindingALimit.KeepsItWhileTheLoadIsStillBeingThinnedButNotOnceThatHasFailed`.

**What is left.** The first test passes on its own seed, but still fails on 7 seeds of 16, against 8 without this fix, and 6 before the draws moved. The three that were traced show other causes.
Both paths leap back to the full load at the same moment. And a trial on one path fails while the other's remedy changes its load, which leaves it with no limit for 10 s.
