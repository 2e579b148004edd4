# After an encoder's restart the second leg mended nothing

**Found by** the connectors' test. An encoder came back with the same SSRC and a lower sequence number. With 2% loss on the early leg, 35%
of frames were then silent, for up to 33 s.

**Cause.** The aligner took every packet for a straggler, and never moved back.

**Fix.** A packet that is over 100 behind, on the leg that is on air, begins the count again. That is RFC 3550's limit of misordering. The
other leg may rightly be further behind.

**Test.** `TwoLegs.TheLateOneStillMendsAfterAnEncoderRestartsWithLowerNumbers`.

**Cost.** None.
