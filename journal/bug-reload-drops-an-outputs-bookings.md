# A reload removed an output with its bookings and lock

**Found by** the storage test. On air, acknowledged bookings and a lock went with their output, and nothing said so. The same edit, on disk but not yet reloaded at a power cut,
kept the whole production dark until an order.

**Cause.** Only a source that left was a question for the routers. So a reload took such a file unasked, and a start after a crash took it as a reload would, and only then met the loss.

**Fix.** An output that leaves is dropped like a camera. The routers refuse the file while it has a lock or a booking to come, and gateways and receivers wait for them.
Silence is no consent, so after a power cut every node starts on its last good file.

An order for the reload was the other choice. It would need a second way to hold a file back, and to cancel the bookings says the same more plainly.

**Tests.** `OutputRemoval.*`, `LastGoodFile.StandsInAfterAPowerCutForAnEdit*`, and "an output that is locked" in `tests/node/changes.test.js`.

**Cost.** Removing an output now needs the routers' answer. A reload no longer waits 2 s for a router that it knows to be down, or a receiver could miss one file of two in a row. A start on such a file asks for up to 2 s.

A whole production may still be removed with its bookings and locks. Its schedule stays on disk, and an order brings it back.
