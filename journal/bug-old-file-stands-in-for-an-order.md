# One router on the old file let new layers drop a booking

**Found by** the test of the store fixes. An output got two layers, and one router started on the old show file. Its take, booking and lock went with no order.

**Cause.** Each router judges the loss by its own file. That router saw none, and began. The other two joined it without judging, and then ended the output.

**Fix.** A router also judges before it joins a peer that has begun alone. An order to one router must still start all three. It renews that router's
incarnation, which nothing else does while a start waits, so the others take that for the order.

**Tests.** `NewLayers.*`.

**Cost.** A start that waits for another reason, and has new layers too, can need a second order.

## Two routers on the old file

They begin by themselves, and lose nothing. But the output began afresh, with no order, when a second router came back on the new file, since a rejoin was not judged.

Now a router does not rejoin without an order if its word would be the second against that output. The other two stay on air, and it joins by itself if the first goes back to the old file.
Keeping out the first router too would cost a production its spare for a change that harms nothing yet.

**Tests.** `Custody.NewLayersThatComeOneRouterAtATime*` and `Custody.ARouterThatWaitsOverNewLayers*`.

**Cost.** While it waits, the production has two routers, and they send it their ledger about ten times a second.
