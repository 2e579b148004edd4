# A test of panels hung

**How it showed.** `Desk.PanelTruth` once ran for over five minutes and printed nothing. Every node was still saving its schedule when it was ended.

**The wrong guess.** The nodes' log ended with two reloads, so those were suspected. 80 runs of the tests up to there passed.
The as-run log went further: its last cut was the first connect of "a protect keeps off the other connections".

**Cause.** Two faults of the test, and none of the product.

1. It asserted `program` a few round trips after a connect was acknowledged. The answer comes about 30 ms before the frame airs, and the check usually came only 8 ms after it.
   In a loop, one of some 730 came 2 ms before. It failed, and left its protect on.
2. The next test's `connect` was refused, and tried again without end. The loop too got no further.

The first run's own failure was never printed, so that it was this assertion is inferred from the as-run log.

**Mend.** The test waits for its first cut to air, and `connect` gives up after a minute. Each wait in `show.js` and `swp08.js` has an end, and says what it was for.
For any other wait, `watchdog.js` names the running test every 90 s, until CTest ends the file.
