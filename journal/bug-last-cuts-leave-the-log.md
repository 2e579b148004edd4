# The last cuts before a stop were only in memory

**Found by** the tests of storage, of the operator's tools and of the clients' record.

**How it showed.** After Ctrl-C, the last 2 s of acknowledged cuts were gone for good if the next show had another production or rate.
On nearly full disks, two power cuts in a row did the same.

**Cause.** Rows went to the log every 2 s. The schedule's 5 s of history was trusted to bring back the rest. That needs the same
production to start again, and its first command drops the history before the rows have been parked.

**Fix.** Each row is parked in the file of the schedules in the turn that makes it. That file is written in order, so it has the
row before the schedule can forget the cut. A store writes what is waiting before it closes. The timers for parking are gone.

Saving at a stop, a cold start and a removal was the other option. It is three rules, and misses a power cut before a new show. It was not built.

**Tests.** `AsRunLog.TheLastCutsBeforeAStopDoNotDependOnTheSchedule`.

**Cost.** Up to one more sync of the schedules' file for each frame that has a cut, and one when cutting pauses. The take's own save is
asked for first. The effect on answers was not measured.
