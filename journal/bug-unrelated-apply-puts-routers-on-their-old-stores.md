# Unrelated apply puts routers on their old stores

Found by the test of changing a show. Removing an unused camera restarted all three routers on stores that they had left, and the order then lost a cut, a booking and a lock.

**Cause.** A node worked out which settings were its own by comparing its copy with each version. When a version happened to match an old copy again, the copy's old values won.

**Fix.** Own settings now come from the copy, or from its last good reading, and a version changes none of them. That rule alone would have repeated the bug at the upgrade, so `migrated` keeps what a node was using until its copy is edited.

**Test.** `tests/known_bugs/cases/unrelated_apply_puts_routers_on_their_old_stores.py`.

**Cost.** Such a setting can no longer be changed by `apply` alone.
