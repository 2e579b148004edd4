# A token kept a right that was edited out

**Found by** the clients' test. Deleting a token's `watches` key neither withdrew it nor took the right away.

**Cause.** An entry without that key is read as one of release 1.0.0, which counts only at its own desk. It was never compared with the saved grant.

**Fix.** No token was made both ways. So an old-style entry for a token that has spread is merged like any other, and a difference withdraws it.

**Tests.** `TokenFiles.DeletingWhatATokenWatchesWithdrawsIt` and `Spreading.AnEntryThatIsEditedToLookLikeTheFirstReleasesIsWithdrawnEverywhere`.

**Cost.** None.
