# A move left the timekeepers and the catalogue behind

**Found by** the test of seats.

**How it showed.** With the old routers off, a power cut left no router with show time. The catalogue kept a seat in the hub that was left.

**Cause.** Timekeepers went by their place in the file. The catalogue left each idle router, and then chose one again, to spread over the hubs.

**Fix.** Routers that hold a production come first as timekeepers. The catalogue takes no router of a hub that has just lost its last production. `apply` prints both.

**Test.** `move_leaves_the_timekeepers_behind`, `catalogue_stays_in_the_hub_that_was_left`.

**Cost.** A show with idle routers early in its file gets other timekeepers at the upgrade.

**A bug of this mend,** found by the test of the fixes. A move to routers that were not up made them all five timekeepers. Only three now follow the productions: `waiting_move_takes_every_timekeeper`.
