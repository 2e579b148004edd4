# Sound with stamps of playout is broken while a delay glides: no fix

**Open.** `PlayoutStamps.KnownBug*` shows it. This is reasoning, and nothing was built.

**Cause.** [Such stamps](real-equipment.md#stamps-of-playout) follow the delay, which glides by a tenth of a period in each frame. At 50 frames a second, the stamps jump by 96 samples between frames.

**Why no stamps can mend it.** The device plays 48,000 samples a second, each within a few milliseconds of its packet. If the delay grows by 100 ms, it plays 4,800 more samples than were captured. If it shrinks, it plays as many fewer.
Stamps that stay even leave the packets 100 ms from their time, and the device then drops them all, for good.

So samples must be made up or left out. Resampling would do that with no holes, but at a pitch that is a tenth out, and it would destroy coded sound and AM824. No way leaves the sound as it was.
