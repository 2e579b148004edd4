# The upgrade started on one old store and two empty ones

**Found by** the test of upgrades. One router had been down for the last takes on 3.0.0, and the other two came up on empty stores. The show aired the old state with no alarm, where 3.0.0 had asked for an order.

**Cause.** The first era doubted only stores of different histories. Empty ones have none.

**Fix.** A first era in which only one router has a migrated schedule waits for an order. Reading showed a sibling: that era also wound a schedule back from a later time without asking. It now raises `schedule_ahead`.

**Tests.** `FirstEra.OnOneStore*`, `FirstEra.WindsNoScheduleBack*`.

**Cost.** The order is needed even after the two stores are put back, since the era's tickets were drawn on the empty ones.
