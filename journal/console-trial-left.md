# What the console's trial left

[The trial](console-trial.md) left a list of things that misled. Two needed a decision. A second reading of `src/incident` found four more.

## A dead hub, or only a cut-off desk?

A desk that reaches nothing of a hub cannot tell, and said NO REPORT of a hub that had lost its power. Only the last option was built.

| option | why not |
| --- | --- |
| Use the incidents that the desk already has. | An alarm needs a second, and is looked for and sent once a second. And facts are only accusations: a node that still reaches the hub says nothing. |
| Ask a third hub's routers. | A show of two hubs has none. A hub that has lost the other hubs may also still be on air. |
| Ask those who feed the hub. | Chosen. |

The feeders are the output's replicas elsewhere and, if a replica is in that hub, the production's gateways. They have links to it already. If none reaches it,
it has nothing live to air, whether it is down or not. Most must answer, since a desk may be cut off together with a few of them.

The hub's own routers are asked too, and only their answer now shows that the desk reaches the hub. Before, that was the state of the link, which far away
goes down later than a report grows old. In the simulator, a dead hub 20 ms away is OFF AIR within a second, and a cut at 150 ms is never OFF AIR.

## When is a path lossy?

The link's estimate follows the last 128 probes, and the incident smoothed that again. It is now a cumulative sum of the packets lost beyond 3%, to which one
second adds or takes at most 1.5. A spell needs 5, so four bad seconds. It is dated from when the sum left zero to its last bad second.

The first try counted only probes. Simulated, with 20 seeds, on a link with 25 probes a second that lost 10% for 12 s:

| told after | seen to be over after | start and end wrong by | false spells in 10 hours on four paths, at 0.5% in bursts |
| --- | --- | --- | --- |
| 4 to 9 s | 5 to 7 s | at most 1 s | 0 |

That was no mend, since most links of a venue have two probes a second. There, 10% took 16 to 62 s in eight runs. So the sender's own counts of media are
used too, and come first. They are not used on a slow path, where late packets count as lost. Nor are they on a LAN, where a node that is short of cores loses them.

One live drill, at 0.2 Mbit/s with 0.5% of background loss, lost 10% on a path for 11 s. The incident said 11% and 14 s. Another path lost 40%, and it said 37%.

## The second reading

| it said | the mend |
| --- | --- |
| "Tally is dark at ", with no venue | Lateness is named by its camera only if it has one. |
| "Late frames from world/out1", once the cause was over | An effect is named as it would be alone, by its camera or its witness. |
| "Cut the outputs that it hit", when it had hit none | Only if there is a cost. |
| 20 s of frames, when the second router died 4 s after the first and both were back at 20 s | Frames are lost from when the last spare goes. |

Two more came from reading the incidents of drills, whose paths have real delays, as the trial's had not.

| drill | it said | the mend |
| --- | --- | --- |
| `hard-day`, a cut between two hubs | No link, and four paths down, since they came back one by one. | A lost link explains its own paths. |
| `slow-router`, a second's delay at one hub | Eight incidents, two of which blamed the routers of the sound hubs. | Like troubles of one link's paths are one, and a slow path explains a slow router. |

The engineer's page also had no search of the as-run log, which only the API and the command line had.

## The second trial

It was worked from the manual alone, in Chromium, on a show smaller than Kestrel's: four venues of 24 cameras at 25 frames a second and 0.2 Mbit/s, three hubs,
21 nodes and eight outputs. It had sound, twin gateways, twin receivers, and four outputs in two hubs. Nodes and hubs were killed and paused. Paths were cut one way and both ways,
slowed and made lossy. A camera died and a reload was refused. The truth was the time of each fault, not a record of frames. Touch, Firefox, listening and personal pages were not tried.

The gallery, the wall and the outputs' states in `framelock status` said nothing false, but see the last two rows of what is left. Incidents did. The trial's facts were kept, and told again after the mends.

| fault | it said | the mend |
| --- | --- | --- |
| A hub paused for 5 s | "Nothing on air", and a lost link as a second incident. Only one other site talks to its receivers, so their silence was put down to the link. | A hub's routers already stood for its other nodes as witnesses. Now they do for the accused too. Live, 5 s on four outputs is now 500 frames. |
| Both twin receivers paused for 1 s | "Nothing on air". Each took it that the other had carried on. | Their stalls are compared, and what overlaps is repeats. |
| A hub cut off, at its own desk | Five incidents: every venue and both other hubs down, with 416 frames lost at a hub that lost none. A deaf desk likewise said that its own routers were down. | A site that alone misses two others is the one that is cut off. One is not enough, since the first report of any death comes from one site. |
| One twin paused, and later the other | The same four seconds in both incidents. | Skipped frames are a trouble of one receiver, and no longer merge with another's. |
| A twin paused for 1 s | It lasted 6 s, since `leg_silent` lingers. | Only repeats that were counted date an incident. |
| A deaf desk, afterwards | Two incidents, since others missed it 2 s after it missed them. | Being cut off may come 5 s before its cause. |
| A venue's full paths, just after a receiver came back | One incident that hit air. | A receiver does not explain them. |

## Saying what is not known

Five more were left by that trial, four of them because the facts cannot decide. The rule now is that an incident says so. No node sends anything new.
These mends were tested on scripted facts, and not tried again on a running show.

| fault | it said | the mend | why not decide |
| --- | --- | --- | --- |
| Both of a venue's paths 500 ms slower | The frames went to "Full paths", whose text ended "The others make up for it". The slow paths cost "nothing on air". | "Full paths from v1 (or slow ones)" has the count, and the slow paths cost "perhaps" the same. With a cost, the gateway's text is not quoted as the cause. | Letting a poor path explain full paths would hide real congestion, which makes paths poor too. |
| A hub cut off, seen from elsewhere | "All routers down", and about 217 frames on an output that repeated 25 and then showed bars. | The title adds "(or cut off)" unless the hub's own nodes miss its routers. Such a cost is "up to about 217 frames (25 counted)". | The count alone would be wrong for a receiver that counted a little and then died, or for an output's second receiver. |
| Both twins held up for under half a second | "Nothing on air". | "Perhaps up to" the shorter stall, if the seconds in which they fell overlap. An overlap of stalls longer than a second is now "up to" as well, since each may be several. | Nodes look once a second. It needs the frames' numbers in the facts. |
| Every router of a hub cut from its receiver | "Receiver down", though it answered the desk. | The title adds "(or cut off)" if the receiver misses them in turn. The cause of every outage says "may be down or cut off". | Facts are only accusations, so nothing records that the desk reached it. |
| A second fault 9 s after a paused hub woke | One of its silences was put to the first. | An alarm that lingers explains nothing that begins after it has ended. | |

What is left, worst first:

| fault | it says | why it is left |
| --- | --- | --- |
| A second fault within about 8 s of the first, on the same output | Its silence can still be put to the first. | Alarms linger for 5 s, and a trouble that is back within 3 s more counts as the same one. |
| A cost that is "up to" | The rows for single outputs give the larger figure, without those words. | The API has no field for a bound. |
| A hub cut off, seen from elsewhere while it lasts | "About" so many frames, though it may be showing bars. | Its receivers' counts come only when it is back. |
| A hub cut off, on a busy machine | NO REPORT at 2 s, and OFF AIR at the next look, at 6 s. | The header was red. The wait was not traced. |
| The desk paused with its hub | The line over the cuts gave 1 s of a 5 s outage. | It keeps what the tab saw, and the tab said that it was not live. |
