# An order on clocks that were behind muddled the log

**Found by** the test of records on wrong clocks.

**How it showed.** A show that had been started 17 times was ordered to start on clocks a year behind. Cuts from just before each stop were then listed twice, and the oldest came last.

**Cause.** Two generations both number a cut that aired after the last save. Its two rows share a place, so a search gives one. A wind-back files each volume apart, which parted them.
And the schedule winds back only the 16 volumes that it remembers.

**Fix.** As a row is refiled, it becomes blank if the volume before has the same command on that frame and output. The earlier row always stays, so routers cannot blank both.
Routers also carry a wind-back on through the volumes that the schedule has forgotten.

**Tests.** `order_on_clocks_behind_muddles_the_log`, `AsRunFolderTest.ACutThatTwoVolumesNumbered*`.

**Cost.** Refiling reads the end of the volume before, once for each page.

**Wrong guess.** Places that follow from a row's date would keep such rows together. But two runs on wrong clocks can have the same dates, and one's rows would then hide the other's.
