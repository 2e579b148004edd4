# `reload` answers wrongly, or ends the node

The test of upkeep found that a reload of `up` was never answered, and that a node with a broken file took its bundle and said that nothing had changed.
A drill on a full machine had a node die of SIGHUP at its start.

**Cause.** `up` passed on a plain signal. The answer had one bit for two things. A program cannot hold a signal back while it is being loaded.

**Fix.** `up` numbers its reloads, and answers when its nodes have. The answer names what was refused. Children start with SIGHUP held back, and `reload` waits, for up to 10 s, until its target has a second thread.

**Test.** `reload_of_up_never_answers`, `reload_takes_a_bundle_and_says_it_refused`, `reload_at_the_start_ends_a_node` and `Child.OutlivesAReload*`.

**Cost.** None. A bare `kill -HUP` can still end a program that another parent is loading, since none of its code has run.
