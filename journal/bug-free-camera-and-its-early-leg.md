# A free camera repeated two frames when its early leg failed

**How it showed.** Its legs were 40 ms apart, and the early one failed. A locked camera lost nothing.

**Cause.** A free camera is timed by its arrivals, so the late leg's passed for a step in its clock.

**Fix.** `8b2f30f8` takes the leg's measured lag off each arrival. The case and its known issue were written on a branch that lacked that commit, and outlived the merge.
The case failed 6 times of 6 on the build from before, and passed 8 of 8 since. It was deleted for the unit test, which fails if the lag is left on.

**Test.** `TwoLeggedCamera.AFreeOneKeepsItsFramesWhenItsEarlyLegFails`.

**Cost.** None.
