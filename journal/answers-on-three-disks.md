# An answer waits for a third disk

**The problem.** A start on two routers trusts the desks to know of every answer. A desk saved its note up to 200 ms after it had answered. A script on loop devices stopped one router, took a
snapshot of a second, had a take acknowledged, cut the power as the answer came, and put the snapshot back. The two routers started without the take, and no alarm ever told of it.
The promise allows one rolled-back disk. A desk with an empty disk was the same hole, only wider: it said that it had answered nothing, and was believed.

| option | why, or why not |
| --- | --- |
| Save the note, and then answer. | Right, but each answer waits for two more syncs (a file and its folder), and one hung disk at a desk stops all its answers. "One disk slow: nothing waits" would be false. |
| Save the note when the command is sent, beside the routers' saves. | The note would be ahead of the disks, so an ordinary power cut would need an order. |
| Mark the note as open, and count a desk that crashed as silent. | The same: two routers could never start after a power cut. |
| **Answer when any three of the four disks have it.** | Chosen. With one router away and one disk put back, a third disk still knows. The third router's save is usually a moment behind the second's, so the desk's disk is waited for only while a router is out. |

Each router tells the desk when the third has saved. That is one more small message for each batch of answers. No picture waits for any of it, and neither does the next command:
the desk opens its window when the first reply comes, as it did.

**A desk with no note is silent.** A note with no generation is no note. A running schedule gives its milestone to each desk that has none, so a new disk is a witness within a moment, and so is a desk that
has never answered. The stored record is unchanged.

**Cost.** These are the median times from a preview's request to its `ack`, in ms, of 100 on real processes. The six pairs of runs alternated, on a machine that was compiling, with one disk for all nodes.
Only the first pair was quiet, with 95% under 33 ms, so the rest show little but noise. One run met its time limit.

| routers | 5.0.0 | now |
| --- | --- | --- |
| three | 16.3, 16.3, 32.7, 28.8, 31.1, 22.2 | 17.2, 28.6, 68.5, 28.5, 31.8, 28.1 |
| two | 18.6, 22.6, 52.0, 33.6, 28.5, 24.8 | 19.7, 40.4, 34.2, none, 33.0, 29.7 |

A dead router and a desk's hung disk together give `unknown`. A desk that is replaced while the production is stopped no longer frees a start on two.

**Tests.** `OldDisks.OfTwoRoutersWaitThoughThePowerFailedAsTheAnswerCame`, `OldDisks.ADeskWithAHungDisk*`, `OldDisks.*DeskWhoseDiskIsNew*`.
