# New stores path empties every router

Found by the test of changing a show. An apply of a new `stores` put every router on an empty store.

**Cause.** A node worked out which settings were its own by comparing its copy with each version, and a stale copy took the version's store.

**Fix.** Own settings now come from the copy, or from its last good reading, and a version changes none of them.

**Test.** `tests/known_bugs/cases/new_stores_path_empties_every_router.py`.

**Cost.** Such a setting can no longer be changed by `apply` alone.
