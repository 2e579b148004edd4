# A hub that ran its old schedule for seconds holds up the next cold start (open)

**Found by** the test of the core.

**How it showed.** Hub h lost power, and its production was moved to hub g. h returned with the new file while its link was down for 8 s, and then followed the move.
The log now ended with a `restart` row of h's old camera, and g's next power cut waited for an order, 3 times of 3. The order lost nothing. g also waits if both lose power and h is back first.

**Cause.** A router that follows a crash and can ask nobody starts on its last good file, so h made a cold start of the old schedule. By the code, `EarlierRouters` compares only the dates of the last cold starts,
and h's is the later. The log's backfill copies h's rows as those of an earlier line-up.

**Not mended, and no mend was tried.** The rule decides which disks may begin a schedule. Ignoring a schedule that is marked as moved would not do, since that is also the mark of the true one
when a production moves back. And h may have acknowledged takes while it was alone, which a start without an order would drop in silence.

**Test.** `returning_hub_holds_up_a_cold_start`, which is expected to fail, shows the wait. No test shows the false row.
