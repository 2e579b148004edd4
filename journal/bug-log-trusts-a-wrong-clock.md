# The log acted on what a wrong clock called old

**Found by** the test of records on wrong clocks.

**How it showed.** An order on clocks a year behind expired the log. A move on clocks a year ahead copied nothing. A day that was deleted too soon never came back. A search by frame missed a cut that was dated ahead.

**Cause.** Age was judged once, by the clock of the moment and a row's place, and the verdict was kept for good.

**Fix.** A router copies whatever a peer has, however old it seems. A deletion records when it fell due, and counts only from then. A refiled row stays until its own date is old too, and is found by its own frame and date.

**Test.** `order_on_clocks_behind_expires_the_log`, `move_on_clocks_ahead_leaves_the_log`, `day_deleted_on_a_wrong_clock_passes_for_whole`, `search_by_frame_misses_a_cut_dated_ahead`.

**Cost.** A router that was off for months has its old days copied before they expire. A volume keeps up to 100 deletions. A search for late frames reads from the wind-back on.
