# `/v1/history` showed a receiver that the token may not see

**Found by** the test of the connectors.

**How it showed.** A token for one production read the links of a shared venue's receiver, which served only another.

**Cause.** A name counted as seen if it began with that of a venue which the token sees.

**Fix.** A name that is itself hidden is never seen. It costs nothing.

**Test.** `TokenScope.DoesNotSeeAVenuesReceiverThatServesOnlyOthers`.
