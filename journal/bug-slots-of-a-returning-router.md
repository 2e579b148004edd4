# Nobody gave up the slots of a router that had just returned

**Found by** the drill `loss-in-runs`, in 4 seeds of 200. Every output repeated 7 to 27 frames, a quarter to half a second after a router's restart.

**Cause.** Runs of loss had taken the two quickest paths between the other two routers, so their hop measured slow. Across a slow hop a router did not give up
on an owner that it could hear, since that owner's own batch would be decided sooner. But one that has just started is heard before it has a vote, and has no batch coming.

**Fix.** Only an owner that can vote is waited for. It is timing alone, and took a condition away.

**Test.** `RouterReturn.TheOtherTwoDoNotWaitForItWhenTheLinkBetweenThemSlows`, and the drill. It has no cost that we could measure.
