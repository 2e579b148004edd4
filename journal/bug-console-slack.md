# Slack was green while every output was frozen

**Found by** the trial of the console in a browser. With two routers dead, the third still reported time in hand, and outputs with no
replica had no row.

**Cause.** Slack is measured on frames that come. The table knew of lacks only from dead venues and late cameras.

**Fix.** An output whose receivers report no moving picture has none, in red.

**Test.** The last of `tests/node/console-truth.test.js`.

**Cost.** None.
