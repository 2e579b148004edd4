# One node's restart recounted the workers of all

**Found by** the test of the data path, as soon as the default numbers of workers had changed. It was in no release.

**How it showed.** In a show that 6.0.0 had stored, `workers = 2` at one gateway, with `apply --restart`, also restarted all three routers and the receiver.

**Cause.** Any change that needs a restart dropped every node's kept number. That was harmless only while the rule stayed the same.

**Fix.** A node keeps its number if the change does not alter what the rule gives it, and it has no fewer. The script then restarted the gateway alone.

**Cost.** Such a change reads both files once more. A node whose load has fallen on air keeps its extra workers.

**Test.** `Change.ARestartLeavesTheWorkersOfNodesThatItDoesNotConcern`.
