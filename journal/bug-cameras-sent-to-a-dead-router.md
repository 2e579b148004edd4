# A dead router's cameras filled the machine

**Found by** `kestrel` at full rate, once [parity had been given back](bug-thin-parity.md). It repeated frames in most runs, where d6471da seldom had.

In the three runs that were traced, every repeat fell within 0.7 s of the death of `london/r1`, amid the burst. All were of `world`, and no copy had come.
The machine had no idle core for about 0.4 s. No socket overflowed, and the emulator dropped nothing.

**Cause.** A subscription outlives its router by a second. When the link to a hub's only replica is down, a gateway sends to its neighbours, in case it can still
fetch from them. So for that second every camera of the dead replica went to two routers that had no use for it, and its last 200 ms were sent again at once. That
included the cameras of takes that it had been deciding. It was a fifth of all packets, at the moment when the other replica had twice the work. d6471da did the same, with one
or two cores left. An eighth more packets took those.

**Fix.** A gateway passes over a router's subscriptions when it neither answers probes nor asks, another router in its hub answers, and each of its outputs has another
replica in reach. Parity is unchanged.

| thousands of packets that all nodes send, simulated | 0 to 0.1 s after the death | to 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 410 | 565 | 533 | 511 | 479 | 464 | 440 |
| now | 410 | 503 | 422 | 428 | 399 | 380 | 361 |

**Tests.** `Nodes.ADeadReplicasCamerasAreNotSentToItsNeighbours`. `Nodes.AReplicaThatSeemsDownIsStillSentToWhileItMayBeNeeded` fails without the asking, the neighbour or the other replica as a condition.

**Cost.** A replica that was only paused, and is alone in its hub, must ask the venues again when it wakes, and cannot fetch from its neighbours. The other replica covers that round trip.
Against d6471da, the parity costs 2.21 times the needed bytes where it was 1.90, and about 12.5 cores of nodes where it was 11.9.

## Every run
On 32-core EPYC virtual machines, with builds in turn within a series. **†** marks a run in which the host kept the cores waiting for over 10 s in all, or in which stalls excused over 50
frames. The **short** drill is 6 s of Kestrel, with the burst at 3 s and the death at 3.5.

| series | drill | repeats at d6471da | before the fix | now |
| --- | --- | --- | --- | --- |
| 1 | `kestrel` | 0, 16, 0 | 12, 1, 142 | |
| 2 | `kestrel` | stalls excused 36,000 to 71,000 frames in four runs† | 46,000 to 73,000† | |
| 3 | `kestrel` | 25†, 0, 0 | 0†, 4, 2 | |
| 3 | short, seed 1 | 0†, 0, 0 | 15†, 1†, 0, 4, 39, 0 | |
| 3 | short, seed 2 | 29†, 2, 215 | 145†, 34†, 83, 288, 518, 88 | |
| 4 | `kestrel` | 0†, 0, 0, 0 | | **0, 0, 0, 0** |
| 4 | short, seed 1 | 0†, 0†, 0, 0, 0, 0, 0, 0 | | 0, 0, 0, 0, 0, 0, 0, 2 |
| 4 | short, seed 2 | 29†, 0†, 35, 45, 14, 4, 2, 43 | | 0 in all eight |
| 5 | `kestrel` | | 1,603†, 11, 13,278†, 6,250† | **0**, 2,126†, 4,186†, 13,960† |

The runs of series 2 and the marked ones of 5 also failed some of checks 1, 4 and 5. No run failed check 2 or 3.

## Left
The first 0.2 s of a burst is now the fullest moment, with 621,000 packets in a tenth of a second where calm has 380,000. Those are the [backlogs](goal.md#backlogs-at-the-start-of-a-burst)
of its first takes. The two repeats in series 4 fell there. One machine that plays every node still has little to spare.

A woken replica's wait (`woken_replica_waits_for_its_venue`) cannot be mended at the gateway. A paused router and a dead one look alike until it wakes, and the frames that it needs within
a round trip must have left before then, which is the load that this mend removed. It could fetch them from the replica in another hub, if that is nearer than the venue. That was not tried.

## Wrong guesses
- **That the receiver's budget held back the far replica,** which it may now limit. With routers that ignored every allowance, the short drill had 10†, 65 and 29 repeats on seed 1, and 217†, 150 and 86 on seed 2.
- **That the simulator would show it.** Packets cost it no time, so nine seeds passed at full rate. It showed the cause once packets were counted by their destination.

**With the other mends.** At `88064da7`, `kestrel` passed 3 runs of 3 with no repeat. `d6471da`, run in turn with it, passed 2 of 3, and had 20 repeats in a run with 109 stalls.
The host's CPU time was 851 to 960 s, against 819 to 930 s.
