# A receiver's later era barred every order

**Found by** the test of the operator's tools.

**How it showed.** A hub that had restarted could not take its production back. A backup never started if its production had since been removed and added again.

**Cause.** Routers do not start behind their receivers' era. An order outranked that era only at routers that still voted, and a receiver kept the seats of an addition that the restore had undone.

**Fix.** Any order that is barred so outranks the receivers' era. A node drops seats of a later addition than its version has.

**Test.** `restarted_hub_cannot_take_its_production_back`, `backup_of_a_production_added_again_never_starts`.

**Cost.** Nothing that was measured.
