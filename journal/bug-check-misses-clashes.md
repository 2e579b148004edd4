# `check` passed shows that cannot run

**Found by** the operator's and the connectors' tests. It found no mistake in a camera on its gateway's port, in one store for three routers of a machine, in one SDP file for two
outputs, or in a delay that is too short until its `delay_change`.

**Cause.** Only nodes' ports were compared, and only the last delay was judged.

**Fix.** `examine_clashes` compares what shares a machine. `check` also judges the first delay of a production that is not yet on air. These are mistakes, and not errors
of reading, so that a file which runs today still starts.

**Test.** `Clashes.*`.

**Cost.** None.
