# An answer to the desk's witness ended a search

**Found by** the record under load. With two routers down and the desk just restarted, a search got 200 with nothing `missing`, and 1,000 of 3,000 cuts. On full cores one once had 0 of 226.

**Cause.** `LogWitness` asks for an index under number 0. A search's reader also has 0 between two pages, so it took that answer, which has no page, for its last.

**Fix.** A search ignores number 0. It costs nothing. The copier's numbers were looked at for the same mistake, and it has none while it is idle.

**Test.** `AsRunLog.AnAnswerToTheWitnessEndsNoSearch`.
