# Exports were refused though two sound routers had every cut

**Found by** the test of the as-run log's fixes. [An earlier fix](bug-a-partial-log-passes-for-whole.md) had caused all four.

**How it showed.** The status was 503:

1. for any time, after an orderly stop, while one router stayed off;
2. for the whole show, once a production was added while one router was down;
3. on air, after a cold start, while one router could not open a day's file;
4. at a desk's first try, with one router down.

**Cause.** In 1 to 3, a router forgot at each start that its log was whole, and only all three could find that out again.
In 4, a desk with no show time asked for a log that was whole until the end of time.

**Fix.** A router saves a **seal** for each production: the time up to which it has every cut, and its last cut.
It stands in the file of the schedules, behind the rows that it covers. One seal counts for nothing, since one disk may be bad. Two vouch together:

- up to the earlier of their times;
- for all time, if both routers stopped in good order under one roster and with one last cut. A production that is new to a disk begins with such a seal.

A seal from the disk counts only once its last cut has been found in the log, which catches a folder that was deleted. It moves on
while the schedule's history reaches back to it, so after a cold start two routers become whole without the third.
A desk that has no show time uses the time in the routers' answers.

| option, not built | why not |
| --- | --- |
| Trust any two routers that answer | One may have been down, and the other may have a new disk. |
| Trust one saved claim | The days and the claim are separate files. |
| Compare the times of the two stops, not their rosters | Machines are stopped minutes apart. |

**Tests.** `KeptLog.`. Five are answers that used to be refused, and four are partial logs that must still be.

**Cost.** One small save in the file of the schedules at most every 2 s while there are cuts, and one at each start and stop. Its effect on answers was not measured.

**What cannot be mended.** After a power cut, two routers cannot vouch for the time after their seals. Their disks look just as they would if
one had died then, the other had gone on cutting with the third, and its disk had been put back to a copy.
`AsRunDoubts.TwoRoutersThatWaitAfterAPowerCutGiveTheLastCutsButDoNotVouchForThem` holds to that refusal.
