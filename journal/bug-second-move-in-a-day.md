# A production's second move in a day left cuts out in silence

**Found by** the test of the as-run log's fixes.

**How it showed.** A production moved to other routers, came back, was cut, and moved again with its old routers off. The export lacked that cut,
and named nothing as missing.

**Cause.** Routers keep the greater of two ends of a line-up. On one day, "handed on" outranks "not handed on", so the mark outlasted the return.

**Fix.** A router that finds the mark on a line-up of its present show notes an end one nanosecond later, without the mark. That outranks the old end
wherever it is passed. No format changes.

**Test.** `MovedProduction.ThatWentBackOnTheSameDayIsMissedUntilItIsCopiedAgain`.

**Still open.** New routers that were all off throughout the return cannot know of it, until an old one answers.
