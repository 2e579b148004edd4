# A disk that hung raised no alarm

**Found by** the test of the operator's tools.

**How it showed.** One router's disk was frozen. After 30 s of takes there was no alarm, so the manual allowed another router to be stopped, and every take was then `unknown`.

**Cause.** `store_failing` needed an error, and `store_slow` a save that had ended.

**Fix.** A save that has been under way for 3 s raises `store_failing` until it ends.

**Test.** `StoreTest.ASaveThatDoesNotEnd*`.

**Cost.** None. A quiet show saves nothing, so the alarm comes after the first command.
