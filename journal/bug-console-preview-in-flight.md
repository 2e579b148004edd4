# A preview went blank 12 s after the desk came back

**Found by** the trial of the console in a browser. It had been sent to a paused desk, which was then killed.

**Cause.** Only takes were sent again, and a preview with no answer was dropped.

**Fix.** Previews are sent again too. One whose outcome is unknown stands, since a take does not need the schedule to have it.

**Test.** "a preview that a dying desk took with it is sent again" in `tests/node/console-truth.test.js`.

**Cost.** None.
