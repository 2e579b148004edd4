# A past production's log was lost in a move

**Found by.** The tests of seats.

**How it showed.** A production left the show, and later the rest moved to new routers. Once the old ones were removed its cuts were gone, and the log passed for whole.

**Cause.** Such a log was handed on only after one of its routers had left the file. No move waited for it, and the desk excused it as one that had left with its routers.

**Fix.** The catalogue's routers keep these logs too, and its seats wait for them. The desk excuses a log only if its routers never saw it end.

**Test.** `LogInAMove.OfAPastProduction*`. The first try read the show before a router had one, which an older test caught.

**Cost.** The catalogue's routers need room for past logs, and its moves wait for the copy.
