# A second leg that was over a period behind mended no cue

**Found by** the connectors' second test. With legs 35 ms apart, 40 of 40 cues that the early leg lost were lost on air.

**Cause.** A frame of data was closed after one period, though a leg may be 50 ms behind.

**Fix.** With two legs, a frame that is known to lack a packet waits those 50 ms more.

**The first fix** added them to every wait. So a sender's first cue, which always waits a period, missed a short delay. The media test found that.

**Test.** `DataIn.ALegThatIsOverAPeriodBehindMendsALostCue` and `DataIn.AWholeFirstCueWaitsForNoSecondLeg`.

**Cost.** If both legs lose a packet, the rest of its frame goes on 50 ms later than it did.
