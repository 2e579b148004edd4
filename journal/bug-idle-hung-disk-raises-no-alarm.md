# A hung disk raised no alarm while nobody cut

**Found by** the test of the operator's tools.

**How it showed.** One router's disk was frozen in a quiet show. After 40 s there was no alarm, so the manual allowed another router to be stopped, and takes were then `unknown`.

**Cause.** Only [a schedule's save](bug-hung-disk-raises-no-alarm.md) was timed. The `pulse` that a router writes each second was not.

**Fix.** A pulse whose write has outlasted five of the historian's looks, one a second, raises `store_failing` until it ends. Looks are counted, so a pause of the process raises nothing.

**Test.** `LiveUp.TellsOfAHungDiskWhileNobodyCuts`.

**Cost.** None.
