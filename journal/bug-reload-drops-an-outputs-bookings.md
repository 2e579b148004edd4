# A reload removes an output with its bookings and lock

**Found by** the storage test. On air, acknowledged bookings and a lock go with their output, and nothing said so. The same edit, on disk but not yet reloaded at a power cut,
keeps the whole production dark until an order.

**Cause.** Only a source that leaves is a question for the routers. So a reload takes such a file unasked. A start after a crash takes it as a reload would, and only then meets the loss.

**Tried.** In `56857e2c` the routers refused the file while the output had a lock or a booking, as they do for a camera. That mended both. It was taken out again,
because the manual promises that a reload removes an output, and the script for [an output that lived on](bug-output-that-came-back.md) removes a booked one as plain use.
An order for the reload was not built. It would take away the same promise.

**What stays.** `check --from` names each such output beforehand. The first two routers to take the file on air log the output, its lock and its bookings. By the third's reload they have gone. Neither keeps them, so both are known issues.

**Tests.** "an output that is locked or booked" in `tests/node/changes.test.js`, and `OutputRemoval.EachRouter*`. `OutputRemoval.KnownBug*` and `LastGoodFile.KnownBugStandsInAfterAPowerCut*` are expected to fail.
