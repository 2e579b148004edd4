# An export to a full disk ended with status 0

**Found by** the test of clients: 38 of 66 rows were in the file, and nothing was said.

**Cause.** The last buffer of standard output was written at the exit, where nothing looks at the result.

**Fix.** Every command flushes its output before it ends, and fails with status 2 if that does. It costs nothing.

**Test.** `Desk.AsRun`, "is not exported to a full disk in silence".
