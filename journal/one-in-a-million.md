# The last failures in a million shows

## The problem

A million simulated shows at `98dd1a8` left 48 failures ([soak.md](soak.md)). Those of show time are in [clock.md](clock.md), and shed
cameras in [false-congestion.md](false-congestion.md). This entry has the rest. Any change of timing reshuffles the seeds, so a seed that
passes again proves nothing. Each failure was traced packet by packet on the build that had it, and then written as a drill
that makes it common. Each fix has a test, most of them in `tests/whole_show/rare_faults_test.cpp`, which was seen to fail without its fix.

| seeds | cause | its own drill failed, before and after | fix |
| --- | --- | --- | --- |
| `single` 192058, 215534 | A router restarted within 15 ms. Its new link had no measure yet, so its peers waited as if for its slowest path, past the lead. | 60 of 60, 0 of 60 | `e8ec1b9` |
| `storm` 109385 | A ballot's leader died. The others had set their retry while the delays measured 650 ms, and kept it for 3 s after those had gone. | 43 of 100, 0 of 300 | `be1699a` |
| `storm` 75574 | Two takes 0.5 ms apart. The first was lost on the quickest path, so the second passed it, and it was refused. | 73 of 100, 0 of 100 | `615036f` |
| `far-hubs` 48488 | The same refusal, for takes whose slot was given up. | 7 of 100, 0 of 100 | `615036f` |
| `far-hubs` 35536, 180952, 181662, 1600054 | Four packets over three routers put two on one. It died, and the other two were lost. | 2 of 100, 0 of 100 | `9bfa5f0` |
| `single` 149158 | An output was removed between two batches of a picture, and its router did not record the picture. | 3 of 100, 0 of 100 | `6f4f0e5` |
| `far-hubs` 55218 | With `duplicate`, all four copies of one packet were lost. At 0.5% that is 6 in 10^10, and a resend had no time. | 66 of 100, 2 of 100, at 10% loss | parity, below |

## The choices

**Waiting for a router that is down.** The first idea was to cap each wait at what the lead leaves. On paper that deadlocks when all three hops
grow at once: every slot is given up, including the one that would raise the lead. A restart does not change the network, so the last
measure is kept instead. As a side effect, a death no longer raises the lead, which had gone from 145 to 216 ms in seed 215534.

**A dead leader.** Taking over at once from a leader that is silent was rejected on paper too: across a one-way cut, two routers would outbid each
other with no pause. The retry now follows the present delays, and its doubling starts again when a peer comes or goes. In the drill,
the longest spell of repeats after the last fault fell from 3.86 to 1.76 s.

**Overtaken takes.** The refusal was honest, and within the promises. But a salvo is refused whole, so one lost packet could leave other outputs
unswitched. Holding the later take until the earlier arrives would delay the take that matters most, for up to a desk's retry.
Instead the earlier take travels again with the later one, in the desk's message and in the router's slot. The machine already ignores copies.

**Two paths left.** It had been put down to whole copies, as something that they cannot rule out. It was the dealing: a router's death cost two
paths where a path's cost one. A fifth whole copy would be 25% more bytes. Parity for one run of loss, down one of those paths to another
router, is 2% at full rate. A frame is then on three paths after any one failure, so the chance for a packet falls from 2.5 in 10^5 to 1.3 in 10^7.

**Every copy lost.** Seed 55218 was first left as bad luck. But a full-rate frame has 540 packets, and the same 2% of parity mends such a hole, so `duplicate`
now always carries it.

That parity made a picture's last packet later than its last data, and so showed a gap in the judge, in `storm` 170128 and 199685. A router was paused
between the two, replaced by a twin, and exited as it resumed, with the picture unrecorded. The judge timed such a copy by the pause only if a kill
ended the router, and now does the same for a twin.

## A flood of takes

Timing the as-run export showed a collapse that no random drill draws: 5,220 takes at once, on nine productions of the same three routers, stalled
six schedules for good. Every report repeated every unconfirmed batch, long reports wait in one queue for each peer, and the repeats kept it full.

Letting a newer report replace a waiting one would have drained the queue, but slots would still have waited in it for longer than their 6 ms of
patience. So the bytes were cut at the source. A batch goes in two reports a round trip, and a router's productions share 16 KiB a tick.
In one hub, 8,100 takes at once cost 1,782 of 1,800 frames before, and none after, with every take acknowledged. The same holds with hubs 80 ms apart.

## A quicker simulator

The profile is still flat, with a fifth of the time in `malloc`. For 12 storms, on a busy machine:

| build | seconds of a core |
| --- | --- |
| as shipped | 3.06, 3.20 |
| with jemalloc, mimalloc or tcmalloc preloaded | 2.74, 2.49, 2.26 to 2.53 |
| profile-guided and link-time optimised | 2.56, and 2.47 with tcmalloc |

None was worth a dependency or a second build. `LD_PRELOAD=libtcmalloc_minimal.so.4` costs nothing for a long sweep.
