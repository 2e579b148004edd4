# Three routers vote, and any carry

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

**Problem.** A production's three voters made all its outputs, so further routers took none of its load, and a production that survived a hub
paid for voters that stood 40 to 80 ms apart. A move left each output on one replica for about a second.
docs/internals/carriers.md has the design as built. All figures are the simulator's.

## Choices

None of the options that lost was built, so they have no numbers.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How is it asked for? | A key, `carriers`. Without it the voters carry, and send no lists. | More than three `routers`, or any router of the hub by default. | Files keep their meaning, and three routers pay neither the messages nor the 3 ms. The media side has one input either way, a cut list. |
| Who gets a list? | Whoever asks, ten times a second. | Voters push to the replicas that the file names. | Voters then need not know who is standing in, or agree on it. |
| What is in it? | Each output that has changed since the edition which the carrier last said it held. | The whole list at each tick, or each change once. | The whole list of 500 outputs is some 20 kB. Changes pass each other on paths with jitter, and a gap would cost a round trip. |
| Whose outputs? | All the production's. | The carrier's own. | The schedule counts a camera as warm for every output once any shows it, so each carrier must ask for it, and know where it is held. |
| How do ticks allow for the way? | It is added to `slack`, from the file's delays. | It is added to the measured lead. | The lead also times the giving up of a dead voter's slot, which would then eat the margin. |
| Who decides a fallback? | The voters, from the carriers' outcomes. | The carriers. | It needs the schedule's state, and the rule for peers that are cut off was already there. |
| When does an old replica stop? | When two others tell it that they have the pictures. | At the version's frame, or when the voters say. | A frame that is fixed beforehand comes whether or not the newcomer is well. |
| Who knows the old replicas? | Each node, from the show that it ran before. | The version. | Seats change with no version. A node that has restarted has nothing to hand over. |
| When does the reserve step in? | After 5 s. | After 30 s, as a spare does. | It takes no seat, and leaves by itself. Any less, and each restart would call it. |

The same hand-over now serves a move of seats, and a version that deals outputs among three voters. The seat's vote still takes about a second.

## Near voters, far replicas

`drills/near-voters.toml`: eight outputs go to London and Madrid, 40 ms apart, every camera is warm, and operators sit in London. London's routers
die amid a burst of 100 takes. The other placement is London, Madrid and Helsinki, 40, 60 and 80 ms apart.

| five seeds | warm cut, p50 | p99 | with the wait in the burst's queue, p99 | repeats | between hubs in a minute |
| --- | --- | --- | --- | --- | --- |
| voters far apart | 294 to 297 ms | 342, 343, 346, 343, 343 | 372 to 433 | 0 | 0.39 GB |
| voters 2 to 3 ms apart | 111 to 112 ms | 121, 121, 125, 123, 121 | 157 to 217 | 0 | 3.12 GB |

The price is in the last column. A tick that is decided 300 ms ahead leaves time for the first replica's frame to cross, and for the receipt to spare
the standby. One that is decided just in time does not, so both replicas send every frame.

## What it costs

Twelve outputs of 30 Mbit/s in one hub, for 10 s, with 400 cuts a minute. One run each.

| carriers | warm cut, p99 | cold cut, p50 and p99 | venue's bytes over those needed | routers' cores |
| --- | --- | --- | --- | --- |
| none named | 50 ms | 45, 190 | 2.82 | 0.47 |
| the three voters | 54 | 48, 200 | 2.82 | 0.51 |
| three others | 53 | 48, 195 | 2.82 | 0.54 |
| all twelve routers | 53 | 48, 198 | 2.84 | 1.22 |

The second row is why a production that names none sends no lists. `kestrel` names none. At 3 Mbit/s, on two seeds, its p99 was 353 and 345 ms before and
after, and its routers took 0.93 and 0.95 cores before, and 0.94 after. The later program also had other changes.

## What the random shows found

`carriers` plays fourteen other kinds of drill with carriers, and `drains` changes them amid bursts and faults.

| fault | cause | mend |
| --- | --- | --- |
| No fallback from an output's first camera. | Outcomes with no cut were passed over, and the first cut is at frame 0. A first guess, that reports came too seldom, was wrong. They still go twice as often, since a fallback waits for them. | They go by the frame. |
| The judge missed carried cameras in a hub whose only replica was dead. | It took an idle carrier for one that asks. | It counts one replica in each hub. |
| The judge missed every picture of an output, in drills that add a camera. | It dealt the outputs by the load of the fullest show, and the nodes by that of the first. | In such a drill it looks for the two replicas among all the carriers. |
| After a power cut with slow disks, the as-run log is answered as doubtful, in 6 of 100 runs of one drill. | Not the carriers: the same drill without them gives 8 of 100. It needs routers that hold no production. | None. It is a known issue, and `carriers` leaves power cuts out. |

Three holes showed by reading. Carriers in a new hub would be at work before the window was long enough for them, so the old ones wait for that. Twin receivers repeat on both replicas' word that there was no picture, which a third sender makes false. They now play such a
picture only if both have it. And a relieved voter might come back on an old disk with a schedule of its own, so receivers take from it only until it
has been silent for a second.

Every run, in order, on the program as it then stood. The rows above account for each failure.

| kind | seeds | failed |
| --- | --- | --- |
| `carriers` | 1 to 360 | 3: two fallbacks, and the power cut |
| `carriers` | 1000 to 1799 | 0 |
| `carriers` | 2000 to 2499 | 1: the judge's dealing, which CI's seed 22 also met |
| `carriers` | 3000 to 3499 | 0 |
| `drains` | 1 to 20, and 1000 to 1199 | 5: the judge's carried cameras |
| `drains` | 2000 to 2299, and 3000 to 3199 | 0 |

That is 2,880 shows, where the aim was 5,000. Twelve mutants each fail a test. That of the era at first did not: with leases, a receiver plays no frame
that was sent ahead under another schedule, so its test now turns them off.

## Not done

- `tests/drills/carriers.toml` passed the one time that it was played live. CI only simulates it.
- Carriers do not compare their stills with each other, as voters do.
- A router that stands in gets no receipts or allowances, so it sends every frame at its own pace.
- Each carrier gathers the backlog of every cold take, and not only of its own outputs.
- The way to a carrier comes from the file, and is not measured. One that is far slower than that is late, and the other replica covers for it.
