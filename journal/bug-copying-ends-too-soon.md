# `as_run_copying` was 0 on a disk that lacked the log

**Found by** the tests of storage, of links and of the operator's tools.

**How it showed.** Disks were replaced in turn by the manual's sign, and cuts were lost:

| what was never copied | cause |
| --- | --- |
| Cuts that waited on nearly full disks | Summaries left them out. A router also waited for a lighter peer to copy first, which a stopped log never does. |
| The end of a long hour, on a lossy link | After three tries the copy began the hour again. See also [long messages](bug-long-messages-on-lossy-links.md). |
| Release 1.0.0's log of a past production | It names no routers, so nobody kept it. |
| The log of a production that had moved, or whose routers shared no other | Only routers that shared a production compared logs. |

The gauge only said that an hour was being fetched just then.

**Fix.** Summaries count waiting rows. Any hour that differs is copied, once for each state of it. A copy that is interrupted goes on
from where it was. Routers compare with all that have held one of their productions. The gauge is 1 from the start until the router
[can vouch for its log](bug-a-partial-log-passes-for-whole.md), and has compared with each of those that it can reach.

**Tests.** In `AsRunLog.`: `DisksWhoseLogsHaveStoppedCanBeReplacedInTurn`, `ACopyGoesOnFromWhereItWasWhenItsPeersFallSilentForAWhile`,
`ANewDiskOnALossyLinkHasEverythingWhenItSaysThatItHasCopied` and `APastProductionWhoseRoutersAreUnknownOrGoneIsCopiedToo`.

**Cost.** An hour may be copied from a peer that has nothing new in it. A router with no production compares with three that have one.
