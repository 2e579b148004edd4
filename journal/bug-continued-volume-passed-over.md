# A short log passed for whole after a restart

**Found by.** The tests of seats.

**How it showed.** A router that had missed ten cuts answered beside one that held no seat. The search had status 200, and lacked those cuts.

**Cause.** A router with no seat hears only of the newest volume. `latest_end` took any later volume as proof that the one before had been passed over, and had answered nothing.

**Fix.** A volume that another names as its `previous` was not passed over, so its end stays in doubt until a router tells it.

**Test.** `LogInAMove.IsMissedByARouterThatKnowsOfTheNextVolumeButNotWhereTheLastEnded`. Its first form passed without the fix.

**Cost.** None is known.
