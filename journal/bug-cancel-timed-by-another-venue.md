# A cancel that came in time was refused, because of another venue

**Found by** the tests of the core and of connectors.

**How it showed.** Both cameras were at a near venue. With any other venue of the production far or slow, a timely cancel was "too late", and the booking aired.

**Cause.** A slot's owner cannot know which cameras a cancel will leave on air, so it gave the machine one cold frame: that of the slowest venue. A take of the
preview had the same fault, and landed later than it had to.

**Fix.** The owner also gives the frame of each camera that it expects. The slowest venue's now holds only for a camera that came in between.

**Test.** `Cancels.AreTimedByTheVenueThatStaysOnAir`.

**Cost.** About 11 bytes in the slot for each such camera.
