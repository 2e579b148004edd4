# A gateway's crash in a container left its lamps lit

**Found by** the test of clients and connectors.

**How it showed.** The gateway was a container's first process. In about one crash of four its lamps kept their colour.

**Cause.** The kernel kills a process namespace with its first process, and the lamps' guard raced with that.

**Fix.** A gateway that finds itself first forks. The first process passes signals on, with their sender for `reload`. When the gateway ends, it waits up to a second
for the guard, and ends with the gateway's status.

**Test.** The case `container_ends_before_its_lamps_are_out`, which holds the guard up, so it is no race.

**Cost.** One idle process. SIGKILL to the first process, as from `docker kill`, now left the lamps lit 12 times of 12, where the guard used to win about three races of four.
Nothing in the container is sure to run after that, so it cannot be mended there. The case `lamps_stay_lit_after_a_crash_in_a_container` shows it.
