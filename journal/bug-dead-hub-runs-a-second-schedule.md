# A hub that came back from a power cut ran a production that had moved

**Found by** the test of the stores. The production had been moved to another hub and ordered. The first hub's nodes had the new file, but stayed on their last good one for good.
They ran the old schedule, acknowledged takes that never aired, and added them to the log. A gateway that had crashed stayed on the old file too.

**Cause.** A node asked only the routers that the old file gave the production, which were the crashed ones. And a reload of the same file made a node stop waiting to follow.

**Fix.** It also asks the routers that the new file gives to a moved or new production. If two of them are on air on that file, it is taken. A reload of the awaited file changes nothing.

**Tests.** `EarlierRouters.ThatComeBackOnTheOldFile*` and `LastGoodFile.StillWaitsToFollow*`.

**Cost.** A few more questions, only for such a file.

**Left.** A hub that lacks the new file, or cannot reach the new routers, or whose old file does not name them, still runs its own schedule. Nothing tells it from a hub that is back first.
