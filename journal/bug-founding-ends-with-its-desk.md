# A founding or an order ended with its desk's restart

**Found by** the test of changing a show, and the test of the operator's tools.

**How it showed.** `apply` printed "Applied" for a file with a new rate, and the show stayed off air.

**Cause.** The desk restarted for the version before the catalogue had begun. `apply` took the desk's having the version for success.

**Fix.** It sends the file again, until the catalogue says that it runs.

**Test.** `forced_move_with_a_new_rate_fails`. `founding_says_applied_and_never_starts` is a race, which the old program can win.

**Cost.** Nothing that was measured.
