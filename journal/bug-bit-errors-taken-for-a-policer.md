# The search for a policer cost frames on a noisy line

**Found by** the test of the media plane. With one bit in 100,000 flipped, 11% of media is lost and 1% of probes. Every 11 s the gateway shaped all its paths below the load, and lost 52 and 31 frames in 75 s.

**Cause.** Loss that spares small packets passed for a policer's. The trial of a lower rate then built a queue of 100 ms on every path, and the gateway went Lean, without the parity that the line needed.

**Fix.** The trial is now harmless, so the guess need not be right. It drops the excess after half a period, and that is no sign of a full path. One path tries at a time, which spare protection covers, unless a third is being lost anyway.
After each failure the wait is four times as long, up to 10 minutes. It is 10 s again if the loss ends, or grows by half.

**Not built:** judging by the full-size fillers. A policer below the load takes those as bit errors do, and there is only one a second.

**Test.** `Policers.TheSearchForOneCostsNoFrameOnALineWithBitErrors`, with the drills' new `bit_errors`. 6.0.0 lost 53 frames in it. At the first delay that was tried, 140 ms, it lost none, so the test has 110.
On real processes 8 frames were lost in one run on a stalling machine, which the script passes.

**Cost.** A policer that takes under a third is found on one path after another, 0.7 s apart.
