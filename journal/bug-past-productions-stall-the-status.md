# A month of past productions stalled the routers at each status

**Found by** the test of size.

**How it showed.** After 2,560 productions had come and gone, the control threads lagged by 160 to 180 ms. 15 s lost 8 and 1 frames with no fault, and 29 and 59 with one router dead.

**Cause.** For `as_run_copying`, each status walked every volume of the log once for each production. Saving the list, the hourly expiry and the review of eras did the like.

**Fix.** The list of volumes has an index by production.

**Test.** `VolumeList.FindsAProductionsVolumesAsTheyAreLearntSavedAndForgotten`. No test times a status.

**The wrong guess** was that the square was all of it. With only the index, two runs still lost 10 and 10, and 2 and 17 frames, and lagged by 38 to 103 ms, on a busy host.
A status still took about 14 ms, to work out twice which logs are kept and which rows are lacking. It now goes by what the copier last found, and looks twice only at logs that are
live, open or have gaps. That left about 2 ms. One run then lost no frame, and lagged by 28 to 41 ms.

Each production that joined also asked both peers for their index of all productions: 100 answers of 22 kB a second, in the simulator with 70. With over 16 productions, a router now waits 4 ms for each before it asks again.

**Cost.** That wait. Routers still send each other their whole index, every 30 s when all is calm. At 2,560 productions that was some 20 to 30 ms of a control thread, and it grows in proportion.
