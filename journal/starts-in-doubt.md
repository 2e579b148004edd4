# Starts in doubt

Five faults of starts and orders. Whether desks let two routers start is now one function, `DesksWord::lets_two_start`.

**A clone started a second schedule.** A router's block clone and the third router held two tickets, and every desk's note agreed, since nothing had been answered since the cloning. But the desks could hear the first schedule.
A router that has been stopped for 0.5 s now has each desk watch the production, and a start on two waits while any sees ticks committed. A question of its own to the third router was the other option. The desk's view already
has the heartbeat, its freshness and its time-out, and the second that it needs is hidden in the 2 s that two routers wait for the third. Shorter stops ask for nothing, so a router's restart does not set every desk to watching.

The same word mends a false alarm. Routers that waited for a move, cut off from the running ones, raised `start_needs_order` for a production that was live.

**A show stayed dark after a lost hub and one crash.** The dead desk might have had an answer that only the dead router held, if the restarted router's disk had gone back. A router can now prove that it has not.
Each commit counts up a serial in the store, and then in a file in memory. If both routers are unbroken, the argument needs no witness. Three things were nearly wrong:

- A store that fails the test must not pass it at the next restart. So a production is vouched for only once its member has joined and saved.
- A kill during a sync leaves the store one ahead of the note. That passes, and one behind does not.
- `/run` was the plan. It is on the disk in many containers, where it would be rolled back with the store, and a service cannot write there. The note is in `/dev/shm`, must be on tmpfs, and names the kernel's boot id. No clock is read.

A snapshot of a running virtual machine brings back the note and the boot id with the disk, and nothing inside the machine can tell. Before, two routers then waited for the silent desk. Now they start, unless the partner saw that disk
get further, or a desk that is heard knows more. So this trades a sure outage after a lost hub and one crash for a loss that needs a dead router, a dead desk, a partner that was out, and such a restore. The manual says to restore without memory.

It costs one more record in each commit, and one write to memory. After a reboot the order is still needed ([a limit](limits-with-proofs.md)).

**A rehearsal's cuts joined the show's at an upgrade from 3.0.0.** A store with an earlier generation passed for one that had only lagged. Old stores now start unasked only if they share one generation, and stopped within 10 s of each other.
An upgrade with one router long dead costs an order.

**A move took a restored production off air.** A folder with no note of the version forgot which file had added the production, so nodes later took its seats for those of an addition that had been undone. Routers now
report that number, and the recovery puts it back. The first try asked only routers with no version, but the backup has the old one. Changing it later would restart the production's members on air, so it is done only there. If the backup's router was off at that time, a move of a production
whose seats are unknown is refused.

**The manual's backup lost a production.** It said to copy one router, which holds only its own productions. In a hub of six, `framelock start` then began the other production from nothing, and said only "is live".
The page now has every router copied, and `start` says what it starts from. To refuse without `--force` was considered, and would break the documented recovery from a lost hub.

**Tests.** `TwoHistories.AClone*`, `OldDisks.AMoveToRoutersThatAreCutOff*`, `OldDisks.AreNotFearedByTwo*`, `BootNotes.*`, `RehearsalBefore*`, `MigratedLedgers.*`, `restart_after_a_lost_hub_stays_dark`, `second_order_for_the_catalogue_breaks_a_move`.
