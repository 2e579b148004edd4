# The first router to drop a production vouched for all time

**Found by** the test of stores and upgrades.

**How it showed.** A reload that ended a production had reached one router. The other two went on cutting, and were then cut off from the desk. The export had status 200, and lacked the cut.

**Cause.** A router took its own show file for the end of the production, and kept its claim to a whole log.

**Fix.** It withdraws the claim, and copies again from routers that have dropped the production too.

**Test.** `PastProduction.IsNotVouchedForByTheFirstRouterToDropIt`.

**Cost.** For a few seconds after a production ends, a search of it needs two of its routers.
