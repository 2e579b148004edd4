# A renamed production lost its locks with no order

**Found by** the check of the store fixes. Only bookings made a new name wait for an order.

**Fix.** A lock counts as a booking does, both for the new name and for the old one when it is put back. The order under the old name restores all.

**Test.** `Custody.ANewNameWaitsForAnOrderWhileThereIsALock`.

**Cost.** A file that ends a locked production and adds another needs an order. Unlock it first.

**Left.** With no lock and no booking, the new name starts on its initial cameras. The two files and the disks are then the same as when yesterday's production gives way to today's,
which must start by itself. Nothing that was acknowledged is undone: each cut has aired, and is in the log.
