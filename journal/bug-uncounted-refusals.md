# Two refusals at a limit were not counted

**Found by.** The test of control clients.

**How it showed.** A long socket message and a 33rd page left the counter as it was.

**Cause.** Both were answered outside the path that counts.

**Fix.** Both are counted, and so is a full queue of page edits.

**Test.** The case `some_refusals_are_not_counted`.
