# Deleted pages came back with a router that had been away

**Found by.** The tests of seats and of control clients.

**How it showed.** After 500 replacements, a router that returned brought old pages back.

**Cause.** A book kept only its last 500 replacements.

**Fix.** A book keeps one version for each author, and so knows every save that it has seen. A desk draws a new author whenever its reading lacks its own last edit, which answers [the objection to version vectors](pages-keep-both.md). A floor under which unknown saves are dead was the first idea, and would lose a save from the other side of a long break. The cost is about 20 bytes for good, for each run of a desk that edits the book and each edit that loses a race. What an earlier release had already forgotten stays forgotten.

**Test.** `PageBook.DoesNotGrow*`, `PageBook.ASaveWithNoAuthor*`.
