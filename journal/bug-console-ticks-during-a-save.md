# What was ticked while Save waited was lost

**Found by** the console test. After a failed save, Enter also did nothing.

**Cause.** The editor closed at the answer, whatever had been changed since the press. And Save was `disabled` meanwhile, which takes the focus away.

**Fix.** If the name or the ticks are no longer what was saved, the editor stays open and says so. Save, Delete and a booking's Book only look greyed while they wait.

**Tests.** "while Save waits" and "Save keeps the keyboard's focus" in `tests/node/console-choices.test.js`. **Cost.** None.
