# 239.76 counted in drop frame

**Found by** the test of the connectors. The manual has drop frame only at 29.97, 59.94 and 119.88.

**Cause.** Every multiple of 30000/1001 was taken for one of those. **Fix.** The three are named.

**Test.** `Timecode.DropsFramesOnlyAtTheThreeUsualRates`.

**Cost.** At 239.76 and the other multiples, a frame's label changes by up to 0.15 s. Bookings are stored by frame, and keep their time.
