# Tokens were lost when the secrets were replaced off air

**Found by** the operator's test. A token that lived only in the stores' copies was unknown after the three steps were taken overnight.

**Cause.** A copy is named after the show's secret, so that another show's store opens nothing. A node that slept through all
three steps knew its copy's secret no longer, and dropped the grants.

**Fix.** A bundle lists the marks of all its show's root secrets, and a copy under any of them counts.

**Option that lost.** Folding the copies into `tokens.json` at step 1 needs no new field, but reaches only the stores on that machine. It was not built.

**Test.** `TokenFiles.AStoreKeepsItsTokensWhileItsNodeSleepsThroughTwoReplacements`.

**Cost.** Version 3 of the bundle, and 20 bytes in it for each replacement.
