# A receiver's later era barred every order

**Found by** the test of the operator's tools.

**How it showed.** A hub that had restarted could not take its production back. A backup never started if its production had since been removed and added again.

**Cause.** Routers do not start behind their receivers' era. An order outranked that era only at routers that still voted, and a receiver kept the seats of an addition that the restore had undone.

**Fix.** Any order that is barred so outranks the receivers' era. A node drops seats of a later addition than its version has.

**Test.** `restarted_hub_cannot_take_its_production_back`, `backup_of_a_production_added_again_never_starts`.

**Cost.** Nothing that was measured.

**A bug of this mend,** found by the test of the fixes. After a recovery from a folder with no note, nodes ignored the running seats too. Only seats from before the catalogue's order are dropped now: `recovery_without_the_note_breaks_the_next_move`. After a further order for the catalogue they would be ignored again, until the production is next ordered.
