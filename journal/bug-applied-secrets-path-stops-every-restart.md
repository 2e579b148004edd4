# Applied secrets path stops every restart

Found by the test of changing a show. After an apply of a new `secrets` path, no node could start again.

**Cause.** A node worked out which settings were its own by comparing its copy with each version, and a stale copy took the engineers' path.

**Fix.** Own settings now come from the copy, or from its last good reading, and a version changes none of them.

**Test.** `tests/known_bugs/cases/applied_secrets_path_stops_every_restart.py`.

**Cost.** Such a setting can no longer be changed by `apply` alone.
