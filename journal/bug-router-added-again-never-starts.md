# A router that was added again never started

**Found by** the test of the operator's tools.

**How it showed.** It exited with status 2 at every start.

**Cause.** Its store kept the version that had removed it. Only its home's was dropped.

**Fix.** The store's is dropped too. So a backup also starts on a router that its version lacks.

**Test.** `router_that_is_added_again_never_starts`.

**Cost.** Nothing that was measured.
