# A month of past productions stalled the routers at each status

**Found by** the test of size.

**How it showed.** After 2,560 productions had come and gone, the control threads lagged by 160 to 180 ms. 15 s lost 8 and 1 frames with no fault, and 29 and 59 with one router dead.

**Cause.** For `as_run_copying`, each status walked every volume of the log once for each production. Saving the list, the hourly expiry and the review of eras did the like.

**Fix.** The list of volumes has an index by production.

**Test.** `VolumeList.FindsAProductionsVolumesAsTheyAreLearntSavedAndForgotten`. No test times a status.
