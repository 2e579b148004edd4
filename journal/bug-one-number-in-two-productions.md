# Two commands under one number are both obeyed, in two productions

This bug is open, and no fix has been built.

**Found by** the test of clients and connectors.

**How it shows.** A sender uses a number again for another production, and gets `ack` where the manual says `refused`. Each command cuts once, and each retry gets its own answer.

**Cause.** Each production remembers its own numbers.

**Why it stays.** The two commands may go through two desks to two sets of routers, which share no node. To refuse one, each numbered take would have to wait for every other production, or for a register
that all share. A production that was down or far away would then stop or slow the others' takes. A memory at each desk would pass the case, but not through a second desk or after a restart.

**Test.** The case `one_number_cuts_in_two_productions`, which is expected to fail.
