# Idle cores woke late, and failed live tests

**Found by** `make test`, which failed now and then, and most often on an idle machine.

| the machine | live drills that failed, of 13 | stalls in a drill | time stolen by the host, in 5 s of 32 cores |
| --- | --- | --- | --- |
| idle | 4, then 1 | 74 to 232 | 26 to 36 s |
| at a load of 66 to 100 | 0 | 12 and 16, in the one drill that was read | about 1 s |

**Cause.** It is inferred from those runs. A virtual machine gives a sleeping core back to its host, and may wait tens of milliseconds to have it again. So many stalls cost more frames
than they excuse. In one run they also excused a whole second's blackout, which a test expects to fail.

**Fix.** `make test` runs under `tests/awake.py`, which spins on each core at the priority that yields to everything. No limit, timing or seed has changed.
`LiveDrill.FailsWhenAFaultHasNoExcuse` now runs with no stall watch, so that nothing can excuse its fault. `LiveDrill.ExcusesNoMoreOfAFaultThanItsStallsAllow` has the watch, and holds the verdict to
the stalls that it lists. A second reader found the two as strict on the judge. They would not catch a watch that invented stalls.

**Wrong guess.** That the failures came from load. More load made them go away.

**Cost.** `make test` keeps every core busy.

**Left.** `LiveLipSync` measures no stalls, and fails if its cores are stopped for 40 ms. Excusing the samples that were played out during a measured stall was tried. The test still failed under
such stops, for a cause that was not traced, so it is as it was.
