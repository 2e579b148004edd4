# An exact take was refused behind a cold one

**Found by** the test of the fixes to [the order of commands](order-of-commands.md), which had caused it. An exact take of a warm camera waited 200 ms behind
its socket's cold take, and was refused as too late. A live take waited as long behind a near booking of a cold camera.

**Cause.** Each command waited until the one before it was decided, and a cold take is not decided until its backlog is in hand.

**Fix.** Bookings and live takes never landed in the order of their deciding. So a router that holds one back lets one of the other kind pass.
The desk keeps a line for each kind, and a command names the nearest in both, so that what follows still waits for the one that was passed. If a preview
or a lock stands between them, nothing may pass. A booking for the next second then hurries the cold take, [as a cancel does](bug-cancel-behind-a-cold-take.md).

Letting the two kinds ignore each other at the desk would be less code, and was not built: after a lost packet, a later live take could have an exact take's frame.

**Test.** `BehindAColdTake.*`.

**Cost.** A command may name twice as many turns. A take that is hurried lands one way and the delay after its press.

**Left.** A booking that can land only with a backlog holds up its client's next booking, cancel, preview or lock for that round trip.
