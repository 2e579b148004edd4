# Commands on one connection ran out of order

**Found by** the tests of clients, storage and connectors, and the record of clients under faults.

**How it showed.** After 40 ms of loss, lock then unlock left an output locked, a cleared preview aired, and a cancel came before its booking.
With no fault, two senders on one socket were served in alphabetical order. Of 400 takes in an outage, 51 to 65 were refused as overtaken.

**Cause.** Nothing carried a connection's order, and a sender's was kept only between live takes, and previews with takes of the preview.

**Fix.** Each command names the turns that it waits for: see [order-of-commands](order-of-commands.md).

**Tests.** `InFlight.*`, `GivingUp.*` and `FullDisks.*` in `tests/whole_show/order_test.cpp`, and `Turns.*` in `tests/machine/order_test.cpp`.

**Cost.** About 45 more bytes in each command, in the wire and store formats. A preview, lock or cancel now waits for its sender's cold take on
that output to be decided. Two takes of one sender that reach a desk with the higher number first are no longer sorted if they meet in one tick:
the lower is refused, as it always was if they did not.

**Wrong guess.** A first test of expiry paused two routers, and expected a lock that was called `unknown` never to happen. It did happen: the third
router had put it in a slot at once, which is before any later command's, and so in order.
