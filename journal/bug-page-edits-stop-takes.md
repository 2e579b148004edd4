# A viewer's page edits held up every take

**Found by.** The test of control clients.

**How it showed.** Edits that named 28,000 pages held the desk's thread for seconds.

**Cause.** Every camera's id was formatted for every page, and pages were counted only later.

**Fix.** Ids are formatted once, and an edit may name 512 pages. Two like faults were mended by reading, and have no test: NMOS parsed JSON in quadratic time, and a page of the log that nobody read gave up its place among the 16.

**Test.** The case `page_edits_of_a_viewer_stop_takes`.
