# A retry was acknowledged after its row had been dropped

**Found by** the test of the record. All three disks were full until 50,000 rows waited, so a take aired, was answered `unknown`, and lost its row.
The disks were freed and one router was restarted. The retry then got `ack`, for a cut that was in no log.

**Cause.** A router acknowledges nothing for as long as a command whose row it dropped may be retried. It kept that only in memory.

**Fix.** It saves a record at the first drop, and erases it when that time is over. A router that starts with the record waits the whole time again.

**Test.** `AsRunLog.ARestartDoesNotForgetThatARowWasDropped`.

**Cost.** A restart no longer cuts that wait short. It lasts 65 s once there is room, and no alarm stands meanwhile.
