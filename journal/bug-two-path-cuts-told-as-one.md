# Two cuts of paths were one incident

**Found by** the console test. Its steps were lost, so these are the ways that the code allowed.

| it showed as | cause | fix |
| --- | --- | --- |
| One path was cut twice, 8 s apart | An idle link is probed every 4 s. It finds the return late and dates the next loss early, which bridged the pause | Its times are trimmed to a pause that a busier link saw |
| Two venues each lost path 2, for 10 s and for 47 s, and the hub was blamed | Only the starts were compared | Paths of one cut must return within 8 s of each other |
| Two paths were down in turn | The same | They must also overlap |

**Tests.** `AnIdleLinksLateWord*` and `PathsThat*AreTwoCuts` in `tests/incident/incidents_test.cpp`. None of the three was tried on real processes.

**Cost.** If a carrier mends one cut in stages, that is told as several.

**Left.** Two cuts that begin and end together cannot be told from one. Nor can a path that works for under 3 s between two.
