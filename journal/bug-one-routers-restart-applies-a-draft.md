# One routers restart applies a draft

Found by the test of changing a show. One router's restart put a draft on air.

**Cause.** Any orderly start applied the file.

**Fix.** A start does so only if every router had stopped.

**Test.** `tests/known_bugs/cases/one_routers_restart_applies_a_draft.py`.

**Cost.** None.
