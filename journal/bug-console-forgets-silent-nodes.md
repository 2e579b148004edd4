# A dead receiver's hand-offs vanished, and its version was untold

**Found by** the trial of the console in a browser.

**How it showed.** Both panels said "None." A stopped node read "Silent" whether or not it had the file.

**Cause.** The page knew only what each node said of itself.

**Fix.** A desk reports the sidecars that the file wants, and the version that each peer last had.

**Test.** `tests/node/console-seats.test.js`

**Cost.** A few more metrics at a desk.
