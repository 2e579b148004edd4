# A spare's rehearsal entered the real as-run log

**Found by** the tests of the core and of the operator's tools.

**How it showed.** A spare stood in for a router, with the store of a rehearsal that had begun on empty stores. Its schedule was dropped, but both sound routers copied its
cuts. Every export listed them, and emptying that store did not help.

**Cause.** Only a schedule has an origin. Rows are known by their production's name.

**Fix.** `AsRunProvenance`. A router that starts on a schedule gives its log to no router of that production until it has joined one. If it joins a schedule of another origin, which
is not one that begins afresh, it saves that fact, raises `as_run_failing`, and gives its log to nobody. It deletes and moves nothing. It gives the log again if a peer has its disk's
last cut, since the disk is then the show's own, from before a fresh beginning. A disk with no schedule, a migrated one, or one that has moved or ended is never judged.

**Why nothing is set aside.** A backup that is put on one router, after all three stores were lost and the show began afresh, looks just like an earlier rehearsal. So do one sound disk and two spares.
Only the operator knows, and the alarm gives both ways out.

**Tests.** `SpareDisk.*`.

**Cost.** Routers on their own disks copy from each other only once a production has started. While a log is held back, each export waits a second for it, and only two logs can be read.
There is one new record in the file of the schedules, and no format has changed.

**Still open.** A desk reads the spare's rows until it has joined (`SpareDisk.KnownBug*`), since two routers that wait for the third must still give their log. Nothing of that is stored.
A spare whose rehearsal had other productions, or that is in no production as it starts, is not judged (`SpareDisk.KnownBugARehearsalOfAnother*`). Its pages come in too, and now [stand beside](pages-keep-both.md) those of the same name. To hold pages back in the same way would refuse them whenever a start waits, and was not tried.

**A bug of this mend,** found by the test of reloads: a true backup from before the first take has no last cut by which to be released. Exports stay whole, so the mend stays.
The [numbered log](numbered-log.md) mended it, since routers know a volume that has no rows too.

Show ids have since replaced all of this: no link opens to a node on another show's store.
