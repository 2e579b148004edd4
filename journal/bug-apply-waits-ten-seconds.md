# A forced apply took 10 s longer

**Found by** an earlier round, which left it as a known issue.

**How it showed.** It slept whenever two of a production's routers were silent.

**Cause.** The sleep stood in for knowing that they had stopped acknowledging.

**Fix.** The sleep is gone. An order waits only for [grants that are still running](answer-lease.md), which dead routers do not have.

**Test.** `Apply`'s forced moves pass without it. No test times the command.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
