# An order did not outrank the venues' version

**Found by** the test of upkeep, and the test of the operator's tools.

**How it showed.** After a second restore, or after a hub took its production back, `apply` said that all nodes had a file which no gateway took. A cut to its new camera froze.

**Cause.** An order followed the desk's number, and gateways kept a higher one. `apply` counted any higher number as having the file.

**Fix.** An order follows the highest era that any node reports, up to 16 ahead, so that a lying gateway cannot use them up. `start` orders the catalogue when it takes a production back. `apply` names a node that is ahead of every router, or has another file.

**Test.** `restored_hub_uses_a_version_number_twice`, `apply_reaches_no_venue_after_a_hub_takes_back`.

**Cost.** A node that is off during the order may need another, which `apply` then says.

**A bug of this mend,** found by the test of the fixes. Any order at the old hub took the catalogue back, and undid another production's move. Only one for a superseded production does now: `start_of_one_production_undoes_anothers_move`.
