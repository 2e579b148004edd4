# A router that never ran could not be taken out

**Found by** the test of the operator's tools.

**How it showed.** One file replaced a router by another, which never started. A file that undid this was refused, even with `--force`.

**Cause.** The router that had gone and the one that stood in its place were counted as two lost seats.

**Fix.** Seats are counted, each once.

**Test.** `router_that_never_ran_cannot_be_taken_out`.

**Cost.** Nothing.
