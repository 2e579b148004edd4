# A booking that a forced file had ended came back

**Found by** the test of `apply`.

**How it showed.** An output was removed and added again while its routers were down. It kept its booking and its lock.

**Cause.** The schedule adopts only the newest version, which had the output as before.

**Fix.** Each version counts how often an output has been removed. `Adopt` carries the count, and a higher one begins the output afresh.

**Test.** `forced_away_booking_comes_back_and_airs`, `Adopting.BeginsAnOutputAfresh*`.

**Cost.** A version keeps about 10 bytes for each output that was ever removed. A camera that goes and returns while the routers are down still keeps its bookings.
