# A second leg that was over a period behind mended no cue

**Found by** the connectors' second test. With legs 35 ms apart, 40 of 40 cues that the early leg lost were lost on air.

**Cause.** A frame of data was closed after one period, though a leg may be 50 ms behind.

**Fix.** With two legs, a feed waits those 50 ms more.

**Test.** `DataIn.ALegThatIsOverAPeriodBehindMendsALostCue`.

**Cost.** If both legs lose a packet, the rest of its frame goes on 50 ms later than it did.
