# A withdrawn token went on cutting while the desk's store hung

**Found by** the test of the operator's tools.

**How it showed.** With the desk's store frozen, one token was added and another withdrawn. The withdrawn one still cut at that desk 8 s later.

**Cause.** One thread read `tokens.json` and saved the store's copy.

**Fix.** Each has a thread.

**Test.** `TokenKeeper.AWithdrawalIsReadWhileTheStoreHangs`.

**Cost.** One more thread in each desk and router. `token withdraw` learns from the store how far a withdrawal has spread, so meanwhile it says that the token may still work elsewhere.
