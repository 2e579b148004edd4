# No token could be listed or withdrawn at some desks

**Found by** the test of the operator's tools.

**How it showed.** `token list` was empty and `token withdraw` failed, at a desk that had joined beside a stale copy of the file, and in a container whose copy was broken.

**Cause.** The commands preferred any copy that parsed, though it lacked the desk. With a broken one they read the saved version without the machine's own folders.

**Fix.** They go by the version that runs on that machine, with each node's own settings, wherever the copy is broken or lacks a node that is there.

**Tests.** The two cases `no_withdrawal_*`, which fail on the earlier program.

**Cost.** None.
