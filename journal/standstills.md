# A node's own stall is no trouble on its paths

## The problem
After a stop of 150 ms, gateways covered for two failed paths for five minutes, at nearly twice the bytes. That is load added to a machine
that has just shown that it has none to spare.

`JointTrouble` looks for an interval in which several paths were late or lossy while one would have done. A stop strikes all paths alike, so it
seemed unable to qualify. But intervals go by the time of sending. Of the interval that ends just before a stop, the quick path has delivered
everything, and the slow paths' packets are still on their way. So the edge of a stop looks exactly like slow paths failing together.

## Options
| option | for | against |
| --- | --- | --- |
| Judge a run of intervals as one, and ask for a path that was good in all | No new message | A stopped gateway sends nothing, so a path of 2 ms may have no packet on its way and look good throughout. It also changes what real outages count for. Reasoned, and not built |
| Ignore all trouble for a second after any late timer | Simple | On machines that stop every few seconds, a third of real trouble would be missed. Not built |
| **Each end notes when it stood still, and only what was on its way then is left out** | Exact, and real trouble is judged as before | A field in the report |

A thread has stood still when it is polled over 10 ms after it asked to be. The span runs from its last poll, and goes on for as long again, since a
gateway's catching up can overflow a socket. A worker can tell only afterwards, by when its control thread may have reported its packets as lost.
So a spell that has been counted can be taken back.

## Measured
Six cameras and outputs of 300 Mbit/s, live for 10 s, with every node and the emulator stopped together three times for 150 ms. Both builds ran at once.

| | before | now |
| --- | --- | --- |
| venues' bytes, over those needed | 3.98, 4.00, 4.01 | 2.17, 2.17, 2.17 |
| repeats, which the stops themselves cause | 62, 65, 60 | 60, 69, 60 |

In `tests/fabric/standstill_test.cpp`, a stop of the gateway or of one router took the bytes to 1.98 times the usual without the rule, and under 1.1 with it.
Real trouble is still met between two stops, and while one of three routers stands still.

## What is left
An emulator that stands still by itself is the network, as far as a node can know. Real trouble that falls wholly in a gateway's own stop is missed once.
