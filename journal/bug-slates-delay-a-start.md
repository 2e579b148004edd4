# Slates that were not on air kept a restart dark

**Found by** the test of the core. With 30 outputs that each had a slate, the schedule ran 10 s after the routers started.

**Cause.** A router made every still before it started, at 0.3 s each.

**Fix.** It starts first, and then makes them on the thread that does so for a reload. Meanwhile it chooses fallbacks as if it had them, so that it does not pass over one that its peers would take.

**Test.** `LiveUp.TakesWhileTheRoutersAreStillReadingASlate`.

**Cost.** A router that has just started can vote before it can send a still. An output that is on one after a power cut waits as long as it did.

## Restarts in turn

**Found by** the storage test. With a slate on air and 12 other 8K slates, restarting the routers in turn by `schedule_votes` cost 129 repeats. The second replica was stopped before the first had its slate.

**Fix.** Until a router has its stills, `schedule_votes` is 0 and `schedule_not_joined` stands. It does vote meanwhile, so a cold start is as quick as before. The same case then cost no repeat.

**Test.** `Custody.ARouterThatHasYetToMakeItsStills*`.

**Cost.** In that case each restart was over after 2.6 to 3.7 s, and not 0.8 s.

**Since then.** [The slate that is on air is made first](bug-slate-waits-for-the-others.md).
