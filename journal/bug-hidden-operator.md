# A search told that a hidden operator exists

**Found by** the trial of the console. With a token for one production, `/v1/as-run?operator=` gave an empty list for another
production's operator, and an error for nobody's name.

**Cause.** A name counted as known if any token had it.

**Fix.** Only a token that may cut something that the asker sees counts.

**Test.** "a search does not tell that a hidden production has an operator" in `tests/node/console-truth.test.js`.

**Cost.** None.
