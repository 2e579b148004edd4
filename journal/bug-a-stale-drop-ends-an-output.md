# A drop from before a cold start helped to end an output

**Found by** `Custody.ARouterThatWaitsOverNewLayers*`, when a few more saves changed the simulator's timing.

**How it showed.** One router had dropped an output, and a second waited so as not to end it. The first came back on the old file, which made a cold start.
The output then lost its cut, booking and lock, with no order, though only one router's file lacked it.

**Cause.** The state still had the first router's drop. If the second declared its outputs first, that made two.

**Fix.** A cold start turns each drop back into a listing. A router that still lacks the output drops it again as it declares.

**Tests.** That one, and `ColdStart.ADropFromBeforeIt*`.

**Cost.** None. A generation begins with a snapshot, so no stored tick is replayed by another rule.
