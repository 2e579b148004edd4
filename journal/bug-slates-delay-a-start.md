# Slates that were not on air kept a restart dark

**Found by** the test of the core. With 30 outputs that each had a slate, the schedule ran 10 s after the routers started.

**Cause.** A router made every still before it started, at 0.3 s each.

**Fix.** It starts first, and then makes them on the thread that does so for a reload. Meanwhile it chooses fallbacks as if it had them, so that it does not pass over one that its peers would take.

**Test.** `LiveUp.TakesWhileTheRoutersAreStillReadingASlate`.

**Cost.** A router that has just started can vote before it can send a still. An output that is on one after a power cut waits as long as it did.
