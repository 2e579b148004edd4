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

## The rules at 4.0.0

**The cost** is the frames that receivers repeated or skipped. Of an output with several receivers, the worst counts. A dead receiver
counts nothing, so its frames are worked out from the time, and the cost says "about". That time runs until the restarted receiver has its first picture. Twin receivers cost frames only while both are down, or both held up.
**The protection** is what is left
now. Of an incident that is over, it is what was left at its start. Times are good to about a second.

Where the nodes' reports cannot decide, the incident says so:

| it says | because |
| --- | --- |
| "(or cut off)" | Only other sites miss a hub's routers, or a receiver misses the nodes that miss it. It may be running, so check its network too. |
| "Full paths from v1 (or slow ones)" | A path was slow or lossy at the same time. A gateway cannot tell a longer route from a queue. |
| "perhaps 500 frames", of a slow path | Viewers lost them, and they are counted under the venue's full paths. Either incident may be the cause. |
| "perhaps up to 5 frames" | Both twin receivers were held up briefly in the same second. Viewers lost frames only if it was at the same moment. |
| "an unknown number of frames" | A receiver crashed, and no other node saw for how long it was down. |
| "perhaps frames that are told under another incident" | A venue was down while a receiver started, and may be why its first picture was late. |
| "up to 150 frames" | Both twins were held up over several seconds, but there may have been gaps. |
| "up to about 217 frames (25 counted)" | The larger figure is worked out from the time. If the nodes were only cut off, the count is right. |

A cost that begins with "perhaps" is left out of the API's `frames` and `outputs`. Of "up to", they give the larger figure, and `at_most` is true.

### What makes one incident

| when | the incident is |
| --- | --- |
| Two nodes miss each other. | The end that other sites miss too. If they miss neither, it is the link. |
| One site misses two others or more, and nobody else does. | That it is cut off. This is what its own desk says meanwhile, with only its own receivers' cost. Other desks say that it is down or cut off. |
| Like troubles begin within 5 s in one place. | One for all: a hub's routers, a venue's cameras, one carrier's path to several hubs, or several paths between two sites. Paths that are down must also overlap, and return within 8 s of each other. So must routers that lost their power overlap. A desk or twin that stays down for over 5 s after them is told apart. |
| A mistake in the show file, the set-up or a host's clock stands at several nodes. | One for all, whenever each started. |
| A second router of a production goes down. | It has the cost. If it restarts and must wait for the first, the first has. |
| A trouble begins within 5 s of one that can cause it. | That cause. A dead venue takes the late frames and repeats of the outputs that showed it. |
| An output is cut to a source that is already dead. | That source's. A lost spare is never blamed for repeats that begin later. |
| Nothing explains an alarm. | The alarm itself, such as "Late frames from v2/cam1". |

These are inferences from names and times, so two faults at the same moment can be told as one. Each incident lists its
alarms, for you to check. In its first seconds it may change its title, as more nodes report. One whose cause is over stands for as long as
an output stays on its fallback, and then says how long the cause itself lasted.

Seven things raise no alarm, and are reported all the same:

- `path_poor`: a path keeps losing over 3% of its packets, or is 30 ms slower than the slowest that the show file gives for its two sites. Where it carries
  pictures, loss shows after about 5 s, and is seen to be over about 6 s after it is. Its times are those of the loss itself, to within a few seconds. A path that carries only two
  probes a second needs half a minute to show a loss of 10%.
- `store_slow`: a router's save took half a second.
- `node_crashed`: a node has started again after no orderly stop, however quickly.
- `node_was_down`: routers of one production were down together after no orderly stop, as in a power cut. No node may have been left to miss them, so
  each notes once a second that it runs, in `pulse` in its store. Stores that are all restored from a backup of a running show date the outage from that backup.
- `show_stopped`: routers of one production were stopped together in good order. It is a notice, and counts no frames.
- `node_restarted`: a receiver or gateway with no twin has stopped and started again, too quickly for `peer_down`.
- `output_starting`: a receiver has started, and has no picture for an output yet. It is no incident by itself, but adds to the cost of the outage before it.

What a node lacks only for its first 5 s is left out, and so is a path that was down or full for under 3 s at no cost.
Silence that a source itself supplies, such as that of a muted microphone, is no incident. It shows [on the console](../docs/console.md#when-viewers-are-not-getting-it) and in `framelock status`.

### Where they are kept

Each node reports its alarms to the **keepers**, which are the [timekeepers](../docs/clocks.md): up to five routers, spread over the hubs. If the
show has fewer than three, other routers make up the number. A node that cannot reach them holds its reports until it
can. It saves them, so they outlast a restart: in its store, or at a gateway or receiver in `.nodes/`. No desk or console need be running.

A keeper saves 30 days of reports in `incidents.db` in its store. It fills a new disk from the other keepers, and so it does
after setting a damaged file aside as `incidents.db.corrupt`. When other routers become the keepers, the old ones hand on what they have. A desk learns them all when it starts, and until then its list says that some
may be missing. The reports are limited to 32 MB. Beyond that, the node that has reported most loses its oldest.
