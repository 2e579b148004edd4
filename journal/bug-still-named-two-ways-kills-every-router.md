# Still named two ways kills every router

Found by the test of changing a show. A file that named one still by two paths ended every router, at every start.

**Cause.** Paths were compared from each machine's own folder, and a version was saved before it was read.

**Fix.** Stills are compared as written, and only in a new file. No node vouches for or saves a file that it cannot read, and one that has saved such a version starts on its copy. `version_that_a_machine_cannot_read` tests those.

**Test.** `tests/known_bugs/cases/still_named_two_ways_kills_every_router.py`.

**Cost.** Each node parses a version once more before saving it.
