# A power cut's cost was half of the loss, or nothing

**Found by** the console test. Frames on one output at 50 a second, on real processes, one run each:

| fault | lost, before | told, before | lost, after | told, after |
| --- | --- | --- | --- | --- |
| Every node off for 5 s, and the gateway 8 s longer | 696 | 254, as a count | 693 | about 687 |
| Every node off for 4 s, and the receiver 3 s longer | 395 | about 236 | 398 | about 398 |
| Every node off for 5 s, and the receiver 6 s longer | 585 | about 267, and "nothing on air" | 585 | about 565 |
| The gateway and the receiver killed, and started at once | 79 | about 33 | 44 | about 51 |

**Cause.** The cost ended when the routers were back, but viewers wait for a picture. A receiver counts no repeats while it starts, and routers report no node
that comes soon after them, so nobody told of that time. A count within 3 s of the estimate replaced it, though the receiver had been dead. Two stoppages of one output
gave the larger, and not both. Routers that were back within half a pulse had outages of no length, which never overlapped.

**Fix.** A receiver reports `output_starting` until it has a picture or counts repeats. An output's cost is all the time that any stoppage or such a start covers,
and what was counted besides. A receiver [with no twin](bug-power-cut-joined-to-others.md) that is still down after a power cut belongs to it. A router's own outage is at least a pulse long. A receiver's crash
that nobody timed costs "an unknown number of frames", and a venue that was down during a start no longer costs "nothing".

A wrong guess: that a quick restart of a receiver, or of all routers, gave no incident. On real processes each did. Only the tests below show "nothing on air" for a whole loss.

**Tests.** `APowerCut*`, `AReceiversOutageCosts*`, `AReceiversCrash*`, `ATwinsWait*` and `AVenueThatIsDownWhile*` in `tests/incident/incidents_test.cpp`.

**Cost.** One small report for each output at each start of a receiver. Facts keep their format.

**Left.** If routers and receivers are all stopped in an orderly way, the show has ended, and that is no incident however soon it starts again.
