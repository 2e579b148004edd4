# Restart of a router brings back an old still

Found by the test of changing a show. A router's restart undid a later edit of a still.

**Cause.** Any reload could undo any other's picture, and a start counted as one.

**Fix.** That start applies nothing, and a picture may be replaced unasked only from the folder that gave it.

**Test.** `tests/known_bugs/cases/restart_of_a_router_brings_back_an_old_still.py`.

**Cost.** None.
