# A command that crossed a swap of names cut the other camera

**Found by** [the fix of the console's names](bug-console-names.md), which left it.

**Cause.** The desk read each command by its present show file, and tried an earlier one only if that failed.

**Fix.** A dated command is read by the file that was in use at its press, if the desk still has that: for 30 s.

**Test.** `panel-truth.test.js`, "a command means the names of its press".

**Cost.** For 30 s after a reload, each command is read once more.

**Left.** A command with no date, or one dated after the reload by a client that has yet to hear of it, has the same bytes whichever thing it means.
