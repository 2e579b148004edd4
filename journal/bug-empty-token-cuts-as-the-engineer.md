# An empty token cuts as the engineer

Found by the test of upkeep. A script whose `FRAMELOCK_TOKEN` was empty cut as a supervisor.

**Cause.** Empty passed for unset.

**Fix.** It is refused, as an empty argument is.

**Test.** `empty_token_cuts_as_the_engineer`.

**Cost.** A script that meant this must unset it.
