# Edited addresses are dropped for good

Found by the test of changing a show. A show that had moved to new addresses went back to the old ones in mid-apply.

**Cause.** Any version dropped edited addresses, even one that only proposed the new file.

**Fix.** An edited address holds until a version changes that address.

**Test.** `tests/known_bugs/cases/edited_addresses_are_dropped_for_good.py`.

**Cost.** A mistyped address stays until the copy is mended.
