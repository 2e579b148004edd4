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

**Left.** A router makes its offer when it takes the show file. A booking of a gone camera that falls due between then and the order is not replaced: `AddedAgain.KnownBug*`.

**Tried.** In `cebe2a11` a router that had not joined made its offer again at an order, and began its member anew if that differed. That mended the freeze.
But with bookings falling due five times a second, the next test found each repeat of the order lost to a new member: `framelock start` exited 0, and nothing started. Before, it started in 0.3 s.
A show that stays dark is worse than an output that a cut mends, so it was taken out.
