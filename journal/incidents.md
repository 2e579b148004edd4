# Incidents, and the history of paths

## The problem

One dead router gave 19 like alarms, none with an effect or a remedy. An alarm exists only while its cause does, so eight
seconds after an outage the console had no trace of it. Charts began when the page was opened.

## What is stored

Only the last option was built. The others were ruled out by reasoning, not by measurement.

| option | why not |
| --- | --- |
| A desk polls every node's status, and records incidents | Nothing is recorded while no desk is up, and a venue that was cut off can never tell its side. |
| Incidents go through a production's schedule | It stops when two routers do, which is the incident that matters most. It would also put reports ahead of takes. |
| Each keeper decides incidents, and stores those | Keepers hear different things at different times, so a desk would have to reconcile five lists. |
| Store facts, and work incidents out when someone asks | Chosen. |

A fact is one alarm at one node. Only that node changes it, and the highest version holds, so copies merge in any order
and there is nothing to agree on. One stop-and-wait protocol takes facts from a node to the keepers, from keeper to keeper,
and to a desk. A healthy node sends nothing after its start. The keepers are the timekeepers, since every node already has a link to them.

A fact carries what the show said of its subject: its productions, its twins, and the outputs that rest on it. That makes
it about 480 bytes in a large show, but a tournament changes its venues with every match, and last week's incident must not change with
them. It also lets a story be told from only the facts that a token may see.

The facts are in a file of their own, so the schedules' format did not change.

## What the drills taught

The first rules passed their unit tests. Live drills then showed these mistakes, each of which is now a test.

| run | it said | the rule now |
| --- | --- | --- |
| `hard-day`, a cut between two hubs | Four routers down, at a cost of "about 2,668 frames". None was lost. | Only a third site's word decides which end is down. If it misses neither, the link is. |
| `hard-day`, a clock step as a hub died | The wrong host clock was an effect of the hub. | A host's clock is never an effect. |
| `hard-day`, 0.5% loss in bursts | Paths down for 1 s, and "lossy" for 3 s. | A path must be down for 3 s. Loss is averaged, and must recur. |
| `twins` | A router's death had cost frames that a twin receiver skipped 4 s earlier, and a path that was cut 5 s after its return. | An effect cannot begin well before its cause. Skipped frames are the receiver's own, and cost nothing if it has a twin. |
| the browser test's restart of every node | The desk was still down, since those who had said so never took it back. | A node reports its start, which ends what its last run left standing. |
| `kestrel`, on an overloaded machine | A slow disk had cost frames. | No picture waits for a disk. |

## What it costs

`incidents_month` fills the log to its bound of 32 MB, with faults of a show ten times Kestrel's size. That is 70,486 facts,
and 2,166 incidents. On a machine that was busy with builds:

| | |
| --- | --- |
| a desk groups all facts, at most once a second, and only while someone asks | 360 ms |
| it tells the latest 50 incidents | 5 ms |
| a keeper lists the facts and logs incidents, each second | 14 ms |
| peak memory, with all of that | 183 MB |

None of it is on a control thread, a worker or the thread that takes come in by.

`node bench/console.js engineer N` asks for all that the engineer's page does, N times over, while a router dies. Once each,
with the whole drill on two cores of a busy machine:

| pages | repeats | press to answer, p99 | the desk's cores |
| --- | --- | --- | --- |
| 1 | 0 | 232 ms | 0.03 |
| 60 | 0 | 217 ms | 0.11 |

## What it cannot tell

- Two faults within 5 s, of which one could have caused the other, are told as one.
- While every node is down, nobody is a witness. The restart is an incident only if the stop was not orderly.
- A node that is stopped before it reaches a keeper takes its facts with it. Others' facts about it remain.
- A node's history of paths ends with its process. The other end of each path still has its own.
