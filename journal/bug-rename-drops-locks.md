# A renamed production lost its locks with no order

**Found by** the check of the store fixes. Only bookings made a new name wait for an order.

**Fix.** A lock counts as a booking does, both for the new name and for the old one when it is put back. The order under the old name restores all.

**Test.** `Custody.ANewNameWaitsForAnOrderWhileThereIsALock`.

**Cost.** A file that ends a locked production and adds another needs an order. Unlock it first.

## With only cuts

The new name still started on its initial cameras. The two files and the disks are the same as when yesterday's production gives way to today's, and that was taken for a proof that nothing could be done.
It proves only that both cases must be treated alike. No promise says that today's starts by itself, and one says that an acknowledged cut outlasts a restart.

So both now wait for an order, if the change is made off air and the new production could air a source that the old one was cut to. Putting the name back waits too, and its order restores the cut.
A reload needs no order for cuts, since it is refused if it would give an output's address to another.

A production that came back as a successor used to start from its own old schedule, under an alarm that promised the initial cameras. It now begins afresh, or the alarm says what will come back.

**Tests.** `Custody.ANewNameWaitsForAnOrderWhileACutIsOnAir*`, `Custody.AProductionThatCouldNotAir*` and `ColdStart.ASuccessor*`.

**Cost.** To replace one production by another off air, on the same cameras, takes `framelock start`. There is a new value of the custody.
