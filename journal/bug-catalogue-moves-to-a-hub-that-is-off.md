# The catalogue moved back to a hub that was off

**Found by** the test of the operator's tools.

**How it showed.** A production left a hub, which was switched off. The next change of a router gave that hub a catalogue seat, and the move never ended.

**Cause.** Only the hubs that the same file vacated were passed over, and the hub with the fewest seats came first.

**Fix.** A seat that leaves a production's router goes to no hub without a production.

**Test.** `catalogue_moves_back_to_a_hub_that_is_off`.

**Cost.** An idle hub that is running is passed over too. Name the routers under `[catalogue]` to use it.
