# `token withdraw` said that a token was dead, and it went on cutting

**Found by** the clients' test, on the machine of a router that was cut off. The same held for two hubs that were parted and each ran a production.

**Cause.** The command took a save on its own machine for proof that the withdrawal had spread. A router in no production
asked nobody, so nothing that was done on its machine ever spread.

**Fix.** A node notes which routers have said that their table is its own. Once two of every production have, it records the
withdrawals in its store, and tells the routers that it asks. The command waits up to 3 s for that record, and otherwise says that the
token still works elsewhere. A spare router asks every production's routers, as a desk does.

**What remains.** A withdrawal cannot cross a break. To stop the far side's directors instead would let one hub's loss lock out another.

**Tests.** `Spreading.ARouterThatIsCutOffVouchesForNoWithdrawal`, `Spreading.ASpareRouterPassesOnWhatItsFileSays` and `SpreadingToTwoProductions.*`.

**Cost.** One byte in each question on the wire. With no node to answer, the command takes 3 s, not 2.
