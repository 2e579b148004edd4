# Three ways in which a short log passed for whole

**Found by** the tests of known bugs, of `apply` and of the operator's tools.

**How it showed.** A snapshot of an old router ended the doubt after an order. A production's routers were removed before its log was copied. A removed production never logged its last booking.

**Cause.** A snapshot looks like a disk that saw the end. "Not seen to end" was taken for "left with its routers". Only a next generation read the cuts out of a stopped schedule.

**Fix.** A volume counts its commands, and a desk doubts one that has fewer than it answered. Routers and desks note when a production leaves and its routers stay. A router keeps a stopped schedule's cuts, and logs those that fell due once the volume has ended with no successor, unless its schedule lagged.

**Test.** `snapshot_after_an_order_passes_a_short_log_for_whole`, `past_log_lost_by_two_quick_applies`, `log_of_a_production_removed_off_air_passes_for_whole`, `removed_production_never_logs_its_last_cut`.

**Cost.** Only the desk that gave the answers knows of the first gap.
