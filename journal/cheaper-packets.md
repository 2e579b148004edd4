# Cheaper packets at gateways and routers

## The problem
With [the FFT](parity-by-fft.md), `every-camera` at 300 Mbit/s took 24 cores, and `768-flows` at 200 filled the machine before its jitter began. No item of a profile was over an eighth.

All figures are of 32 virtual cores of an EPYC 9004, with AVX-512 and GFNI hidden from the program and its libraries. So the cipher is libgcrypt's OCB.
Most runs had half of the cameras and outputs, so that the machine was not full. The host took 0.5 to 3 cores, and the same build's total varied by a tenth.

## How to see one percent on such a machine
Runs in turn could not. So a trial build changed its way every 40 ms, by the clock, and `perf`'s samples were sorted by their time. Four ways then share one run and its noise.
Totals agree to about 2%. Figures in **samples** are of that kind, at 1,920 for a core. Figures in cores are from one run of each build, and are rougher.

## Where the time is
Cores, for half of the cameras:

| | `every-camera` | `768-flows` at 200, calm | in its jitter |
| --- | --- | --- | --- |
| gateways: cipher | 1.6 | 0.8 | 0.9 |
| parity | 1.1 | 0.2 | 0.2 |
| sending, with the receiving half of loopback's stack | 1.6 | 2.0 | 2.0 |
| routers: the kernel's reads | 1.5 | 2.0 | 2.6 |
| cipher | 0.5 | 0.9 | 1.0 |
| storing sealed packets, and the layer's scattered ones | 0.5 | 0.3 | 0.6 |
| all nodes, without the layer | 11.1 | 9.9 | 11.5 |
| the layer | 0.7 | 0.8 | 1.9 |

The gateways' rows for calm `768-flows` are taken from the run with jitter, whose total was the same.

## What was kept
| change | what it gained |
| --- | --- |
| Under `duplicate`, the odd copy goes to the router that makes the frame whole | In jitter, routers took 7.2 cores for 9.0, and their cipher 1.0 for 1.75. That run also had a quieter host, which took about a sixth off every item. So the gain is nearer 0.6. |
| The layer lends scattered packets too, and lends to a reader that is behind | In jitter, gateways took 3.9 cores for 4.7. On a full machine, copies had been a fifth of their time. |
| A worker reads up to 64 single packets in a turn, not 8 | `epoll_pwait2` fell from 0.33 cores to 0.09. |
| A run's pages come from the pool at once | The pool fell from 0.14 cores to 0.06. |
| Sealed packets are stored with AVX, in whole lines | 831 samples for 1,000. With a copied last line it was 959, and with `rep movsb` 2,412. |
| The layer streams scattered packets to their slots, and reads two large parcels at a time, not eight | 0.79 cores became about 0.3. The reads fell from 933 samples to 650. |
| A sweep knows a ring's newest frame | 0.09 cores became 0.04 in jitter. At full size it had been 0.3. |
| The marks against second deliveries are fetched ahead | The wait for them fell from 48% of their function to 16%, but the function gained 0.05 cores at most. |
| The allocator keeps freed memory for a second | `madvise` had taken 0.04 to 0.2 cores, mostly to wait for other cores. Now it takes under 0.01. |
| The layer has a gateway's ring touched at the start | Its first use had taken 3 cores as frames began to flow, about 5 ms for each huge page. Room for 30 ms beyond the path's delay still left 2 cores of faults whenever routers lagged, so it is 100. That is up to 370 MB for each gateway. |
| The layer opens a line as its first large batch leaves, and not when that arrives | Until then packets wait in the reader's heap. With this and the ring, `768-flows` at 200 began with 1.5 cores of faults for 0.2 s, and not 6.4. |

Together, in `every-camera` they are hardly to be told from the noise: 11.29 and 11.93 cores, against 11.89 and 11.93. One of those runs lost a frame at the receiver.
In the jitter of `768-flows`, nodes and layer took 13.4 cores against 19.0, but the host took about 3 cores of the dearer run and 1 of the other. By items, the gain is about 3.

**The odd copy.** Four paths and three routers leave one router with two copies, and they took turns. One frame in six then had its only copy at the merging router on the path with jitter.
That router fetched it from both neighbours, which each opened it and sealed it again. Now a carried camera's subscription names its merger, as one on air names its first replica.
A failure costs what the worst turn did before. The price is that a show's only first replica takes half of the copies, and not a third.

**Lag made work.** A sender took a reader whose doorbell had rung for 50 ms for dead, and copied for it. So a router that lagged made every gateway dearer, which no card would.

## What failed
| trial | result |
| --- | --- |
| Seal straight into the cold ring, fetching two packets ahead | Alone, 284 ns a packet for 388. In a drill, gateways had 11,491 samples for 11,396, and 11,544 with the non-temporal hint. The wait only moved into the cipher. |
| Stream each packet into the ring as soon as it is sealed | 11,111 for 11,396. It needs to know beforehand that the batch will be lent, and was left out. |
| Read one large batch at a time, not two | No change. |
| Fetch all of a frame's slot as it is found | No change. |
| Fetch scattered packets with the non-temporal hint, or five ahead | 1,798 and 1,246 samples, against 1,096. |
| Fetch the symbols that are to be sealed less, later or not at all | 12,200 to 12,400 samples, against 11,838. |
| Decrypt into the cache, and stream the symbol to the pool | About 1% of `768-flows`' routers. A frame on air would then be cold for its output. |
| Symbols of 1,376 bytes, which are whole blocks of the cipher | Alone, 224 ns for 254, which would be 2% of all. It takes 0.9% more packets, and was not built. |

My wrong guess was that a copy which is quicker alone would be so in a drill. There, every core waits for the same memory at the same moment.

**Dropping a surplus copy unread** was not built either. Only one copy in four is surplus, which is 5% of `768-flows` when calm, and less in jitter. A real socket would pay a peek for every batch.
A batch may begin with a sound's row, and GRO may put another frame between its first header and its last. And each path's loss and delay are measured from those very packets.

## What stands in the way
Each packet of `every-camera` is sealed (290 ns), streamed to the ring (60), spliced (280), read (260) and stored (80), and half of them are made as parity (400).
That is 1.2 µs for each of 11 million a second, or 13 cores, before any output, turn or table. About half of the cipher's samples lie outside its wide loop, in libgcrypt's work for each packet.
A packet that jitter has scattered costs about 2 µs, of which half is the layer's. Far fewer cores need fewer packets, which is a matter of protection.
