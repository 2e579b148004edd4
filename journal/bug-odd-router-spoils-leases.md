# One router's leases froze outputs that the other two were sending

**Found by** the media test and the links test. An output was 96% repeats while one router lacked it in its file. The same came of a router on another delay, of one whose
clock was ahead, and of a window that had been shortened at the routers before the receiver's restart.

**Cause.** A router wrote into a lease only the outputs of its own file, from the frame that its own clock and delay said the receiver was playing. The receiver kept the first lease
of each tick, whole, and dropped the others.

**Fix.** A lease looks back from its tick, and reads no clock or delay. The receiver keeps a lease for each output, and only a lease that names the output ends its holds. It also keeps
what older leases made final, as long as there is no gap.

The first plan was to keep the newest lease of each router. That does nothing for the shortened window, where all three leases fall short.

**Tests.** `Holder.*`, and `OddRouter.*` for the delay. The lease storms now draw leases that lack an output or look back only a few frames. Two new mutants end a hold by any lease,
and trust old cuts across a gap.

**Cost.** The receiver keeps up to 256 frames of each output's past cuts.
