# A production that was added again froze on a camera that had gone

**Found by** the operator's test. A locked production was removed, and later one of that name was added for another venue. It waited for an order, and then froze on its old camera.

**Cause.** [A lock keeps a removed schedule](bug-rename-drops-locks.md), and the only order brought that back as it was.

**Fix.** A router fits a removed schedule to its show file before it offers it to a cold start. Initial sources replace those that have gone. If all the cameras that were on air have gone,
the locks end too, since what they guarded cannot come back. With no booking to come, it then begins afresh like any removed production. A booking still needs an order, and outlasts it.

The three routers choose among the same offers, so unlike files cannot make them differ. The disk is not changed until the start, so a reload that restores the cameras restores the rest.

**Tests.** `AddedAgain.*`.

**Cost.** A production that is put back with a slip in the name of every camera that it had on air loses its locks, with no order unless it has a booking.

## Bookings

**Found by** the test of the core. A booking of one layer put the gone camera back on the other, and the output froze. A cut holds copies of the levels that it does not name, and those had not been replaced.
They now follow the cut before: `Custody.ABookingOfOneLayer*`.

## A booking that fell due before the order

**Found by** the same test. A booking of a gone camera fell due while the start waited, and after the order the output froze on it.

**Cause.** A router made its offer once, when it took the show file.

**Fix.** At an order, a router that has not joined makes its offer again. If that differs, the production's member begins anew with it, as at a reload. The desk repeats its order, and so starts them.
To do this as each booking falls due was dropped on paper: a start that had asked for an order could then begin afresh without one.

**Test.** `AddedAgain.AirsItsInitialCameraIfABookingFallsDue*`.

**Cost.** Such an order needs a repeat, which comes after 0.2 s. It waits for as long as such bookings fall due faster than that. It does what it would if the routers had just started, so with no booking or lock left the whole production begins afresh.

**Limits.** A booking of a gone camera that falls due after the order still cannot air. The alarm names it beforehand.
