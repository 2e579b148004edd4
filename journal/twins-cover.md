# Twin gateways cover for each other

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

In `drills/two-stops.toml` every machine stops every 2 s, and the delay has no time for a resend. A stopped twin left the other's 16 rows, and a
stopped router took a third of those. Two runs of 20 s showed 15 and 12 repeats, at 3.12 times the bytes. Twins knew of each other only through the routers,
which is 100 ms and a round trip too late. All figures here are the simulator's.

## The design

Twins already had a key in common, and most have an address at which the other can reach them. So there is nothing to set.

A prototype had each worker say every millisecond how far it had sent. This says one word for each frame instead, once its last packet has left:

- It costs 50 packets a second for a camera, and not 1,000 for a worker.
- It also covers a twin that lost a packet of one picture, or has another version of it. A heartbeat would have called that twin well.
- Only the first frame of a stop is covered late. From then on the gateway sends as a lone one.

A gateway sends less only while it hears its twin, and covers whenever it does not. So the two need not agree, and a one-way link is safe.

## Each change by itself

`two-stops`, seed 1, 20 s, with one spare row:

| | repeats | bytes |
| --- | --- | --- |
| before | 15 | 3.12 |
| cover, on two paths | 0 | 3.16 |
| and a hurry for a third path | 0 | 2.60 |

The hurry alone took `uhd` (8 s) from 3.13 to 3.02, and `quickest-paths` from 2.92 to 2.88. `kestrel` stayed at 2.20. None had a repeat, and their cuts took the same times.
`uhd` gains little because large frames are sliced in any hurry.

## One spare row, or two

When a twin's uplink dies and its LAN lives, it goes on giving its word. The other's part is then alone until the routers tell of it.
One camera of 100 Mbit/s, 12 rows of data, 0.2% loss, and 20 such faults in each run:

| rows from each twin | repeats: uplink cut; cut one way; 30 ms slower | `two-stops` | `busy-hosts` |
| --- | --- | --- | --- |
| 16, as before | 0, 0, 0; 0, 0, 0; 0, 0, 0 | 3.12 | 2.91 (15 s) |
| 13: a risk of 1e-2 | 1, 1, 0; 1, 1, 0; 0, 2, 0 | 2.60 | 2.56 (6 s), where most frames had two spare rows anyway |
| **14: a risk of 1e-3** | five times 0; five times 0; 0, 0, 1, 0, 0 | 2.80 | 2.60 (15 s) |
| and no word for a frame that is not in time | five times 0; not run; five times 0 | 2.82, with no repeat in six runs of 120 s | |

The aims were 2.65 and 2.5, and that no fault which cost no frame should now cost one. We found no way to have both. One spare row meets the first, and lets a single fault cost frames.
So two are sent. The other is commit "Let twin gateways cover for each other with one spare row", and the choice is `kDeadUplinkRisk`.
Even two are weaker than before in that fault: by arithmetic, one frame in 20,000 of the seven that are exposed, where it was one in a billion.

Thought of, and not built: a twin could keep silent as soon as it hears nothing from the hub. That helps only if the cut is both ways, and then by about four times, where a row helps by a hundred.

## What we got wrong

- **Twins kept apart.** Near the delay at which frames are sliced, each takes its own paths, even for whole frames. With 13 rows, a path's failure then left one thin part, and the third path raised the bytes to 2.83.
  Now twins that hear each other use all the paths. A part on all paths is safe only if the other's is too, so the word says which it is, and a mismatch is covered.
- **A dead uplink looked like paths that fail together,** and doubled the bytes for five minutes. With a third path that cost more than before: 3.85 against 3.32. Now both twins must have seen the trouble: 2.98.
- **Cover could fill a line.** It is off while paths or the worker are full, and where a stated capacity has no room for it.

## A bad link

With one spare row, 20 faults of 1 s in a run of 42 s, and no repeats: cut, 2.98 times the bytes; cut one way, 2.79; 10% loss, 2.47.

78 drawn drills of twins, at delays from 58 to 200 ms and with two faults each, had no repeat before or after. Their bytes fell by 12%.

## Live, on a full machine, it is worse

`busy-hosts` [was run live](release-figures.md) only at the end, on 32 cores that it fills. It sent 3.97 to 4.37 times the bytes, and had 81, 586 and 1,320 repeats. 5.0.0 had 2.92, and 9 to 108, on another day.
The simulator's 2.60 missed this. It was not traced, but 4.3 is what two lone gateways send. The likely cause is that twins who wait for cores do not keep the same pace, so each finds the other's word late, and covering makes both later still.
`two-stops`, which leaves cores idle, had no repeat at 2.7. The next thing to try: a gateway that keeps hearing words for frames that it has already covered should go back to sending as if it had no link.

## Not done

- The first live run: one camera for 10 s, in which a twin and a router stopped together twice, had no repeat at 2.60 times the bytes.
- `framelock check` counts the bytes of twins with no link.
- Slices are covered as a whole frame, at its end, and save no bytes.
