# Lamps stay lit when a gateway crashes in a container

**Found by** the test of clients and connectors. **Open.**

**How it shows.** The gateway is a container's first process. In about one crash of four its lamps keep their colour.

**Cause.** When a process namespace's first process ends, the kernel kills all the others. The lamps' guard races with that.

**Why it is open.** The case kills the first process, and nothing in the container is sure to run after that: it is as if the machine had died. A first process that only starts the gateway, passes signals on and waits for the guard would cover the gateway's own crashes. That changes how every container stops and reloads, and was not tried.

**Test.** The case `lamps_stay_lit_after_a_crash_in_a_container`, which is expected to fail.
