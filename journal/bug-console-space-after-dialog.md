# Space did nothing after a dialog, and said nothing

**Found by** the trial of the console in a browser. It showed after closing Book or the sound dialog, with a preview armed.

**Cause.** Space stays with the last control that had the focus, also once that has gone.

**Fix.** The amber bar says so. Giving Space back was not built: Enter twice in Book would then air the cut that had just been booked.

**Test.** "Space after a dialog says why it does not cut" in `tests/node/console-choices.test.js`.

**Cost.** None.
