# Exports were refused for cuts that could not be missing

**Found by** the test of the as-run log's fixes.

**How it showed.** The status was 503:

1. for one production's output, while another production could not start;
2. for the whole show, once a production ended that had moved, with its old routers off;
3. for any time, after an orderly stop, while one router stayed off.

**Cause.** The desk (1) narrowed its doubts by `production` alone, and (2) took a log for handed on only while its production was in the show.
In 3, a router claims nothing until it has joined.

**Fix.** An output's name begins with its production's, which no rename changes, so a search by output doubts only those. A log that was
handed on is not missed if all the last routers answer. All are needed, since only one may have copied it.

**Tests.** `PastProduction.IsNotMissedInASearchForAnotherProductionsOutput` and `MovedProduction.ThatEndsIsNotMissedWhileItsLastRoutersAnswer`.

Case 3, and a search of the whole show in case 1, needed [seals](bug-two-sound-logs-were-refused.md).
