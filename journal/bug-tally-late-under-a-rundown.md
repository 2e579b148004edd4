# Under a long rundown, a camera was on air before its lamp was red

**Found by** the test of control. One layer of a split screen had 1,000 bookings, and the other was taken twice in 0.1 s. The second lamp came about 165 ms late.

**Cause.** A take changes every booking that keeps its layer, and the router sent all those to the desk. It then paused for 4 µs a byte, so that views do not crowd out answers.

**Fix.** The router sends only the first and last frame of each such run. The desk works the cuts out by the machine's own `follow_on`, and the view's digest checks the result.

Letting a live cut skip the pause was the first idea. A run of takes would then send the whole rundown each frame.

**Test.** `ViewCopy.ATakeOfOneLayerIsShort*`.

**Cost.** A field in the message to desks.
