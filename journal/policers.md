# Policers, and batches that vanish

## The problem
A carrier's token bucket has no queue, and congestion control acted only on queues. At the rate that `check` advised, a bucket of 14 kB lost nearly every frame, since batches of 64 kB left unpaced.
Policed to 38 Mbit/s, a gateway went from 72 to 89, because loss adds parity. A kernel that drops segmented sends aired nothing.

## Options
| option | verdict |
| --- | --- |
| Token buckets on every path, under a new ladder of what to shed. | Tried earlier. It added 1,200 lines, and never passed on real processes. |
| Find the policer, and only then pace. | Not enough alone. It takes 2 to 4 s, and frames are lost until then. So a stated capacity is always paced. |
| Smaller batches in `Sender`. | Not built. Two senders, slices and several workers share a path, and none knows the others' bursts. |
| One shaper under all of them, which queues. | Chosen. Packets keep their stamps, so the hub sees an ordinary queue, and the old controller sheds as it always has. A path with no limit pays two atomic loads for each batch. |

To tell a policer from a bad line by experiment alone would starve a lossy line. Probes tell them apart for nothing: a bucket that is too empty for 1,400 bytes still passes 130. In the simulator media lost 78% while probes lost none.

## What failed
- **The shaper's own drops were first estimated from rates.** A sample that mixed full and lean intervals read as 15% of loss, and the rate was cut from 36 to 27 Mbit/s, where every frame was lost. They are now counted.
- **An outage looked like a policer.** Its loss is reported half a second late, when probes are back and have forgotten it. The path was paced, and the other's cut then cost 58 frames. What was sent while probes were down is now no evidence.
- **Shedding looked like a cure.** Behind a 5 ms queue, idle cameras were shed just as a trial began, and the limit outlived the squeeze. A trial now ends if the load falls.
- **A limit on one path of two** outlived a 4 s squeeze, and the other path's cut then cost 184 and 263 frames in two seeds of five. A path is now shaped only if another is in trouble too, or it is alone.
- **Creeping up on the rate while Lean** cost 46 frames at each overshoot. The rate now leaps to where spare protection fits.
- **Letting the controller try full protection every 2 s** cost 3.5% of frames, though the shaper knew that it could not fit.
- **Parity for the policer's loss** kept the shaper's queue full, at 36 Mbit/s where 27 would do.
- **Taking a cut back as soon as it had not helped** left the rate above the policer's, since it had gone on growing. Five seeds of twelve lost over 130 frames. Cuts now go deeper after growth, and three must fail.
- **A router that was missing from a sample** made the line seem a third slower than it was, and every frame was lost. Its share is now allowed for.

## Results
One camera of 40 Mbit/s on two paths, on real processes:

| line | frames lost |
| --- | --- |
| 113 Mbit/s, stated, with a bucket of 14 kB | none, on both paths or on one |
| 38 Mbit/s, not stated, with a bucket of 50 kB | 30 while it was found, 7 at the first test of it, and none in the next 15 s |
| Batches vanish | none from 6 s on |

In the simulator, on 16 seeds, an unstated policer of bursts cost no frame from 4 s to 40 s. One below the usual rate cost 6 to 119 of 3,500 from 5 s on, and about 20 as a rule.
In one seed it had not been found after 6 s. That was not traced.
