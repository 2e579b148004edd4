# The slate on air waited for all the others

**Found by** the storage test, in [an earlier mend](bug-slates-delay-a-start.md).

**How it showed.** After a power cut, an output that was on a slate stayed dark until the router had made all 13 of the show's 8K slates.

**Cause.** The stills were made in a fixed order, and handed over together.

**Fix.** Before each still, the router looks at what its outputs have on air, and makes those first. It uses each as soon as it is made, and compares its stills with its peers' only when it has all.
So a slate waits for one other at most, and for those that are on air too.

**Tests.** `StillsTest.OneThatGoesOnAir*` and `Fallback.AReplicaKnowsWhichStill*`. On real processes, three outputs had four 8K slates each, and were on their last. In one run on a busy machine they were back
0.8 to 1.1 s after a power cut, and all twelve were made after 5.7 s. In one run without the mend, on a busier machine, they came after 21 to 22 s, with the last of the twelve.

**Left.** Many large slates that are all on air still take their turns (`StillsTest.KnownBug*`). `schedule_votes` still waits for every still, since the other replica may be stopped on its word.
Keeping the pictures in the store was not built: a hung disk would then hold up black and bars.
