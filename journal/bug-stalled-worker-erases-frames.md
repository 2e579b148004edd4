# A stalled worker erased the others' frames

**Found by** the test of the media plane. One of a router's workers was held for 0.4 s, at a delay of 1 s. At 4 holds of 12, 6 or 7 frames were lost that other workers had made whole.

**Cause.** It woke to old packets, and gave their time to the shared cache. The cache took that for a step back of the clock, and erased all that was too far ahead.

**Fix.** The cache is also told which lock of the clock a range is from. Under the same lock, one that ends earlier than the last changes nothing. It goes by the end, since a longer delay rightly moves the start back.

**Test.** `FrameCache.AWorkerThatWasHeldUpErasesNothingOfTheOthers`. `FrameCache.KeepsJustItsRangeHoweverTimeMoves` now names a new lock when it steps back. The script passed on real processes.

**Cost.** Each worker takes one more lock in each period.
