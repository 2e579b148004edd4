# Tally that nobody hears slows an encoder's restart (open)

**Found by** the test of clients and connectors. It is a regression, from the mend that keeps a stray encoder off air in a camera's pause.

**How it shows.** The venue's tally goes to the encoder's machine, where the lamps' program is not running. Restarts of 0.3 s on a new port freeze the camera for 0.5 to 10 s.

**Cause.** The gateway tells a restart from a pause by the ICMP that a closed port gives. Linux gives one peer one such answer a second, and the tally draws nearly all of them.
With no answer, the gateway waits, as it does behind a firewall. A return to a stopped decoder should do the same, but was not run.

**Why it is open.** These ways were thought through, and none was built:

| way | against it |
| --- | --- |
| Count the tally's refusals in `PortAnswers`, so that silence passes for closed | A stray would air in any pause of that camera. A wrong picture is worse than a marked repeat. |
| Send seldom to a listener that has refused | A lamp that comes back would be wrong for a second or two. |
| Hold back a refused listener's tally only while a probe waits | It is safe, and the best next step. But it still takes up to a second for each stream, and misses what other processes send. It also needs `IP_RECVERR` on the tally's socket, where one listener's error fails the next send to any other. |

The mend was not undone, since the bug that it mended was worse.

**Test.** The case `unheard_tally_slows_an_encoders_restart`, which is expected to fail.
