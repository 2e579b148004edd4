# `reload` took an interrupted wait for a timeout

**Found by** the test of the gate, which freezes processes as a stalling host would. After SIGSTOP and SIGCONT, `framelock reload` said at once that the node had not answered.

**Cause and fix.** Its wait took EINTR for the end of its patience. It now waits on. That costs nothing.

**Test.** It has none of its own. `LiveReload` and the cases that reload showed it under the freezer, which is not a part of the project.
