# A double click with Shift cut twice

**Found by** the trial of the console in a browser. The as-run log had two takes.

**Cause.** The rule against a second take was part of the preview, which a direct cut skips.

**Fix.** The same direct cut within half a second is refused.

**Test.** "a double click with Shift cuts once" in `tests/node/console-choices.test.js`.

**Cost.** None.
