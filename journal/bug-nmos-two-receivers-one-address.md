# NMOS could give two receivers one address

**Found by** reading the manual against the promises, and shown by the test of the connectors. A device got two streams at one address.

**Cause.** A receiver knew the others' addresses only from the show file.

**Fix.** Before it answers a change, a receiver asks the others of its hub what they send or are scheduled to. Asking in the background was not built:
it would refuse an address that another had just left, and miss one that it had just taken.

One that does not answer counts as sending nothing. It cannot be told from a dead one, whose address a control system must be able to give
to a spare. So a receiver that was paused or dead came back to send beside its spare, and two that were asked at one moment could both agree.

**Second fix.** Each receiver with a connection also asks twice a second, and the answers give each connection's order. The earlier of two gives way, as it does
between twins. It raises its order as it does so, or its twin's copy would bring it back. A receiver vouches only for its own leg, since
files may differ over who is whose twin.

**Still open.** Other hubs are not asked. Their control networks are mostly apart, so a `listen` there may name another machine here.
The case `two_receivers_one_address` shows that. Its first form, with a paused receiver, now passes.

**Test.** `NmosSender.CannotTakeAnAddressThatAnotherReceiverHas*`, `NmosSender.OfTwoReceiversAtOneAddress*`, and `LiveNmosNeighbours.*` on real processes.

**Cost.** A request to each other receiver for each change, and two a second from one more thread. One that is silent holds up a change by half a second, once in five seconds.
A device gets both streams until the returning receiver has asked, for about half a second, or a second if a third is silent.
