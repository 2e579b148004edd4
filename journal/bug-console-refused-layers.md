# A refused take lost a layer

**Found by** the trial of the console in a browser. A lock refused a take of two layers. A new camera on layer 2 then dropped layer 1, and Y
wiped both.

**Cause.** Sending a take marked its preview as left over, whatever the answer.

**Fix.** Only an acknowledged take does. A camera that was chosen while a failed take was on its way is added to that take's layers.

**Test.** "a take that is refused leaves both layers lined up" in `tests/node/console-choices.test.js`.

**Cost.** None.
