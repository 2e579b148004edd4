# One router on the old file let new layers drop a booking

**Found by** the test of the store fixes. An output got two layers, and one router started on the old show file. Its take, booking and lock went with no order.

**Cause.** Each router judges the loss by its own file. That router saw none, and began. The other two joined it without judging, and then ended the output.

**Fix.** A router also judges before it joins a peer that has begun alone. An order to one router must still start all three. It renews that router's
incarnation, which nothing else does while a start waits, so the others take that for the order.

**Tests.** `NewLayers.*`.

**Cost.** A start that waits for another reason, and has new layers too, can need a second order.

**Left.** Two routers on the old file begin by themselves. The output then begins afresh, with no order, once two run the new file.
