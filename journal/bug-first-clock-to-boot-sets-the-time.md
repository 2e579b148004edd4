# The first router to boot gave the show its wrong time

**Found by** the test of the core. After a power cut, one router with a clock an hour out booted 4 s before the others. Behind, the show was dark for the hour. Ahead, a booking aired at once.

**Cause.** A lone timekeeper locks on its own host after 3 s, and later ones joined any time that was on air. The median at the cold start was of three copies of one clock.

**Fix.** A time is a guess until most of the timekeepers' hosts bear it out, or a schedule runs on it. Probes say which it is.

- A node lets go of a guess at once when most hosts agree on another time.
- A starting timekeeper hears the hosts before it joins a guess, and waits for one that they overrule to go.
- A router whose time is a guess offers a first tick only when both its peers have locked. So no schedule starts on a time that is about to go.

At first every router waited for its peers to lock. That shifted every start, and three tests of single seeds then failed on repeats or a lost trial picture, seconds later: `SlowRouter.CostsNoFrameWhenTheLeadThatItRaisedSettles`,
`Congestion.CutsAtTheStartOfASqueezeOrOfItsReturnCostNoFrame` and `Nodes.AReceiverAsksAgainForWhatBothReplicasLost`. A confirmed time needs no such wait, and they pass without it. Those failures were not traced.

Making a lone timekeeper wait for others was not built. A hub must be able to start by itself.

**Tests.** `Clock.ATimekeeperThatStartsFirstOnAWrongClockIsOverruledBeforeAllHaveLocked` and `Clock.ATimeOnWhichAScheduleRunsIsNotOverruled`.

**Cost.** One more field in a probe. Without a majority, the second timekeeper to start now listens for 3 s, as the first did.

## What is left

A show that began when most hosts were wrong keeps its time once they are put right. To the nodes that is the same as most hosts stepping wrongly on air, which must move nothing. Only a person can tell them apart, by restarting the routers and desks.
