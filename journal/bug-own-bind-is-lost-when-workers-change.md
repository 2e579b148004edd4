# Own bind is lost when workers change

Found by the test of changing a show. A gateway lost its own `bind` when a version changed its workers.

**Cause.** The bind's key included the counts of workers and paths.

**Fix.** A bind is kept as the first port of a block, and is laid out again for each version's counts.

**Test.** `tests/known_bugs/cases/own_bind_is_lost_when_workers_change.py`.

**Cost.** A copy that has a `bind` is parsed once more.
