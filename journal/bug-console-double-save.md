# A double click on Save said "Not saved" of a saved page

**Found by** the second console test, 80 ms from the desk.

**Cause.** The second press took the first one's save for another tab's.

**Fix.** Save and Delete are greyed until the answer, as Book is.

**Test.** "a double click on Save" in `tests/node/console-choices.test.js`. **Cost.** To try again before a silent desk times out, close the editor first.
