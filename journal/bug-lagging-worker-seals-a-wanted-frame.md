# A worker that was behind sealed a frame that it was already repairing

**Found by** a review of the code. It was shown by a unit test, and not on air.

**How it showed.** A worker wanted a frame before it had read any of it. It then kept its own share sealed, and so did not see that it had enough until its next look.

**Cause.** Opening a frame left no mark unless some of it was sealed already. What to seal is chosen by a packet's time of arrival, which was before the frame was wanted.

**Fix.** Opening always leaves an empty share, which seals nothing.

**Test.** `Sealing.OpensAsItComesAFrameThatWasWantedFirst`.

**Cost.** One entry in a table for each frame that is repaired.
