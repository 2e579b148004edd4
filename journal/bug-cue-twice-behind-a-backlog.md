# A cue can fire twice if an inserter starts behind a backlog

This bug is open, and no mend was tried.

**Found by** the check of [another mend](bug-early-frames-froze-twins.md). A free inserter's first 120 to 1,000 ms of cues reached twin gateways in one rush.
One cue aired in two neighbouring frames at 6 of 24 such starts before that mend, and at 3 of 24 after it. Each had a backlog of 460 ms or more.

**Cause.** Not traced. In the rush the lead replaces its cadence every 200 ms of timestamps, with no notice, and each such cue was at about one of those points.

**Test.** None. It shows only now and then, and only on real processes.
