# A backup from before a move was passed over

**Found by** the test of the fixes.

**How it showed.** The new hub's disks were lost, and the backup was put back on its old router. The order started on the initial cameras, with no bookings or locks.

**Cause.** There were two. The restored router heard that the schedule had gone on without it, and so offered nothing, as [any leaver must](bug-forced-move-back-revives-a-booking.md). And if the file did not want it, it took no part in the start at all.

**Fix.** A store that finds itself a copy, and had not left when it was copied, is a backup. Its router offers it to any start, until it sees the schedule run. The mark outlasts a restart.

**Test.** `recovery backup_from_before_a_move_*`. Two of the three failed before.

**Cost.** A dead hub's store that is copied to a new disk passes for a backup, and may bring back a booking that was cancelled since. Nothing can tell the two apart.

**A bug of this mend,** found by the test of the fixes. The mark was cleared only in memory, so a later forced move started from an old backup. It is now saved at once: `forced_move_starts_from_an_old_backup`.
