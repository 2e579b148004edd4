# The log did not know that a hub had been replaced

**Found by** the tests of seats and of records.

**How it showed.** A cut-off hub gave its log as whole without the new hub's cuts. Its own later rows came last, unmarked. A forced move onto routers that had been off wrote no notice. A production that was added again had its old cuts last.

**Cause.** Volumes were ordered by time alone, though each has an era.

**Fix.** A search is in doubt while any node that it asks has heard of an ordered era with no known volume. The routers of the present era file an earlier era's later rows just before the era that replaced it, as after a wind-back, and mark them `superseded`. An order from nothing gives each output a notice.

**Test.** `superseded_hub_passes_its_log_for_whole`, `dead_hub_that_boots_before_its_uplink_spoils_the_log`, `no_notice_when_a_forced_move_resets_the_outputs`, `cuts_dated_ahead_of_a_removed_production_come_last`.

**Cost.** A gateway that lies can put exports in doubt. Two histories of one era, as from a clone, are still not marked.

**A regression.** The test of the fixes found true cuts marked as superseded after wrong clocks. The mark now needs an order, and an era that had begun before it: `wrong_clocks_mark_true_cuts_superseded`.
