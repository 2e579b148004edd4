# Holders push, and a router's worker follows its news

## The problem
Routers' workers took 4.5 of a calm Kestrel's 11.5 cores. Two parts of that lay in the router's own design:

- **A replica fetched every frame.** Each neighbour answered with all that was lacking, from memory that had gone cold, and encrypted it again. So 8 rows crossed the LAN where 4 would do.
- **Each tick of any production, and each frame that came, had the worker go over every open frame** of every output, through maps. In a profile of a fifth of `many-matches`, `FrameJob`, `OutputSender` and `FrameRepair` were the largest items after the handling of bytes.

## How it was measured
Two builds played the same drill at once, on the same 8 cores of a busy virtual Xeon with AVX-512, with the emulator as a layer. The routers' workers' time and sleeps were read from `/proc` over 6 s.
The same work varied by a third from minute to minute, so only the ratios mean anything. The whole of Kestrel was not timed for these changes alone.

| drill | |
| --- | --- |
| third | a third of Kestrel: 8 outputs of 300 Mbit/s, on three routers |
| cuts; dead | the same, with 75 switches a second; with a router killed |
| small | 28 outputs of 1.5 Mbit/s on seven routers, as in `ten-times` |
| matches | 8 of `many-matches`' productions: two paths, 60 Mbit/s, sound, all carried |
| copies | 16 carried cameras of `768-flows` |
| uhd | 2 outputs of 1,500 Mbit/s at 69 ms |
| slices | `quickest-paths` with 3 outputs and cameras that scan, at 91 ms, with the quickest path cut |

## What each change gained
Cores before and after, in every pair that was measured.

| change | drill | cores | sleeps a second, first pair |
| --- | --- | --- | --- |
| look only at news (`00dbfb59`) | third | 1.01 to 0.98 | 2,692 to 2,514 |
| | small | 0.289 to 0.255; 0.375 to 0.329 | 1,365 to 1,271 |
| | matches | 1.32 to 1.16 | 2,204 to 2,331 |
| | copies | 0.507 to 0.500 | 767 to 751 |
| push (`a8c94969`), with the data dealt to the first replica on both sides | third | 0.83 to 0.73 | 1,787 to 1,793 |
| | matches | 0.95 to 0.84 | 2,852 to 2,547 |
| | uhd | 1.29 to 1.11 | 4,962 to 5,051 |
| | cuts | 0.89 to 0.81 | 1,818 to 1,772 |
| | dead | 0.638 to 0.632 | 1,479 to 1,498 |
| | slices | **0.73 to 0.84**. At 83, 85 and 87 ms: 0.60 to 0.66; 0.59 to 0.70; 0.75 to 0.85 | 5,159 to 6,077 |
| hurry only near the end (`7b4feeca`) | slices | 0.86 to 0.79; 0.84 to 0.72, which had 2 repeats. At 87 ms: 0.84 to 0.74 | 6,847 to 3,705 |
| | uhd | 1.32 to 1.29 | 4,603 to 2,923 |
| no fetch while slices come (`c11680f3`) | slices | 0.86 to 0.63. At 87 ms: 0.76 to 0.58 | 3,501 to 4,058 |
| the last three together, on a busier machine | third | 0.99 to 0.88; 1.05 to 0.97 | |
| | small; matches; uhd | 0.296 to 0.297; 1.19 to 1.07; 1.77 to 1.54 | |
| | slices; cuts; dead | 0.89 to 0.66; 1.18 to 1.08; 0.824 to 0.826 | |

In that last series, check 4 failed in one old third and in the new dead. Both builds failed uhd, the old with 42 repeats and the new with 13. None was traced.
In slices the venues sent 3.4 times the bytes in one run and 4.4 in another, so its pairs are less sure. For pushing's loss there, the simulator's costs agree: 1.32 to 1.52.

## Looking only at news
An output is looked at when its own production ticks, when a source that it awaits has come, or at its own time. A frame that has been sent ahead rests until its tick.
A need is looked at when one of its frames is whole, which also takes away the timer that would have fetched it. A look that can wait has two times: any turn from the first on takes it, and the thread wakes only at the second.
A tick publishes three numbers for each production, and no longer a copy of the plan.

Not all locks went. The frame cache has one for each of 16 frame numbers, and the receipts have one. Rings for each flow would need handles with lifetimes across threads, and all locking was under 1% of the workers' time.
An output's frame still allocates, for its joined grain and its groups of symbols. `operator new` is about 1% of the workers' time on large frames, and was 5% in small before these changes.

**What went wrong.** The first version used Boost 1.81's `flat_map`, and twin receivers then differed in `cold-takes` seed 48 and `overload` seed 8. We suspected the twins' own rules.
A trace showed both replicas giving their word that they had sent nothing of frames that they had sent. That container breaks strict aliasing, and g++ 12 at `-O3` made the witness's erasing loop lose later frames too.
A program of a few lines showed it. It was right at `-O0`, under the sanitizers, and with `-fno-strict-aliasing`, which the whole build now has. The router uses a sorted vector, `FrameMap`.

## Pushing
Fetches keep the times that they had, so a frame whose pushes are all lost is asked for when it always was. That let the fault tests stay as they were.

| question | chosen | the other ways, which were not built |
| --- | --- | --- |
| What is pushed? | Data that the replica is not dealt itself, which a byte in the header tells. Of data that two other routers get, the copy from the quickest path | All data. On two paths, or in slices, that is 16 rows where 4 are lacking and fetching took about 8. Learning which lanes bring nothing new: the replica cannot see which path a push came by |
| Who carries orders? | The control threads, in one list for all workers | A fetch that stands as an order. Frames go round the workers, so each would need its own, and nothing would end it at a cut |
| On a crowded LAN, or in overload? | No pushes, so all is as it was. A replica can choose which frames to fetch | Pushes cannot be shed by the one that is short of room |
| With two routers left? | No pushes. Each can decode with nothing from the LAN | Up to a whole frame more into a port, just when no third router is left to tell that the LAN is crowded |

In the simulator, with no loss, these shares of a frame's data cross the LAN. What is still fetched is the standby's trial, once a second.

| | pushed | fetched | fetches for a frame |
| --- | --- | --- | --- |
| four paths, rows dealt evenly | 0.67 | 0.014 | 0.04, where there were 2 |
| with the data dealt to the first replica | 0.28 | under 0.05 | under 0.5 |
| two paths | 0.33 | 0.007 | 0.04 |

**The price.** A second replica that does not stand by holds mostly parity, so it is pushed most of the frame, where it fetched two thirds and decoded. The two together still get less than before.

**Wrong guess:** that slices would gain most. Pushing alone made them dearer. We found two wastes there:

- A worker with little slack took a turn every 0.25 ms, all through the period, and pushes filled more of those turns. It now waits a quarter of the time that is to spare.
- A replica cannot say which slices it has until their frame is named. Its early fetch therefore asked for everything, and stood until each neighbour sent two thirds of the frame, just when time was shortest.
  Both replicas together were sent 3.1 frames, and now under 0.5. A holder pushes the one packet that names the frame, and the replica asks then.

## The router's part of the least delay
Repeats of about 1,500 frames in slices, at delays that are too short:

| | before pushing | pushing | and the shorter hurry | and no fetch while slices come |
| --- | --- | --- | --- | --- |
| live, 87 ms, in three pairs | 399 | 273; 336 | 344; 232 | 115 |
| simulated, 85.5 and 86.5 ms | | | 342, 63 | 400, 95 |
| simulated, 87 and 88 ms | 5, 0 | 6, 0 | 4, 0 | 0 at 87.5 |

Asking later costs a round trip on the LAN, which shows in the simulator, where work takes no time. Live, the packets that are saved count for more.
The bound here is 85 ms, so a router needs 2.5 ms in the simulator. Of that, 1.5 lies between a frame's last chance and its due time, for sending it and for never being late.
**The 4 ms that the advice allows was not lowered:** 87 ms is not clean on real threads, and 88 to 90 were not played live.

## The floor
For a frame of 750 kB, the hub's routers read and decrypt 1,093 packets from the venue and 180 pushes, send those 180, and encrypt and send 541.
On this machine a packet costs 0.36 µs to decrypt into cold memory, and 0.30 to encrypt out of it. Sockets between cores cost 0.31 to read and 0.36 to send, as measured on an EPYC.
That is 1.28 ms. With 200 turns a second at each router, the third's floor is 0.54 cores, and its best run took 0.73.

In profiles of dead, uhd and matches, no function of `src/router` now reaches 1% of the workers' time. The kernel has 43 to 49%, and the cipher about 20%.
So copies, which is all bytes, gained nothing, and a carried camera will get cheaper only if it is not decrypted. In small, what is left is 180 turns a second at each router.

## What is left
- All three routers gather each backlog, and look every 2 ms. Two would do, but a salvo needs one router to have all its cameras. Cuts cost the workers only a tenth more than calm.
- Pacing an output takes about four turns a frame.
