# A cold take made a timely cancel late

**Found by** the test of the fixes to [the order of commands](order-of-commands.md), which had caused it. A cancel waited 200 ms behind a cold take of
another output, was refused as too late, and its booking aired.

**Cause.** A cancel follows its client's commands on every output, and a cold take is not decided until its backlog is in hand.

**Fix.** A take that a cancel follows waits for no backlog, if it can land without one.

**Test.** `InFlight.ACancelDoesNotWaitForAColdTakesBacklog`. **Cost.** That take lands one way and the delay after its press.

**Later.** [Exact takes](bug-exact-take-behind-a-cold-one.md) were mended another way. Hurrying the takes before an exact
take too was tried: a cut in `ColdCuts.CostNoFrameInBurstsOfJitter` then took 678 ms, where 500 are allowed.
