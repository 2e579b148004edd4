# The roofline

## The problem
Kestrel takes 11 to 13 cores without AVX-512, and three rounds of tuning had each found a flat profile. Nobody had worked out how few
it could take, so nobody knew whether another round was worth it.

## What each step costs
`bench/roofline` times each step alone, with the nodes' own code. These are medians of three runs on a 32-core EPYC 7003 virtual machine, for
packets of 1,408 bytes. For the second column, the same program ran on every core.

| µs | alone | all cores busy |
| --- | --- | --- |
| encrypt a packet that is in cache | 0.18 | 0.29 |
| encrypt one from memory | 0.19 | 0.61 (0.42 to 0.77) |
| decrypt one to memory | 0.21 | 0.50 (0.32 to 0.57) |
| 18 rows of parity for a 750 kB frame | 305 | 541 |
| send a batch of 1, 23, 44 | 3.9, 5.3, 6.7 | 5.3, 7.1, 7.2 |
| receive a batch of 1, 23, 44 | 1.2, 2.8, 4.0 | 1.7, 3.8, 4.4 |
| sleep and wake | 24 | 26 |

One thread both sends and receives, so the packets never change cores and nobody is woken. That makes this a floor, which real nodes cannot reach.

## One frame
A 750 kB frame is 533 packets. With four paths and three routers, it leaves its venue as 955. The replica holds a third of the data, and fetches the rest.

| step | packets | batches | µs, alone | all cores busy |
| --- | --- | --- | --- | --- |
| the gateway codes, encrypts and sends | 955 | 42 | 700 | 1,120 |
| the hub's routers receive and decrypt | 955 | 42 | 320 | 640 |
| the replica fetches, both ends together | 368 | 9 | 250 | 510 |
| it encrypts and sends the output | 533 | 13 | 190 | 420 |
| the receiver receives and decrypts | 533 | 13 | 160 | 330 |
| all | | | 1,620 | 3,020 |

That is 5.2 MB through the cipher, 5.5 MB copied by the kernel, and 64 sends. A camera on air cannot take under 0.08 cores, or 0.15 on a full machine.

## Kestrel
About 2,040 frames a second reach a hub, and 2,000 reach a receiver. The last column is from runs of 7 s that include the burst. The whole drill takes 10.9 to 12.7 in all.

| cores | floor, alone | floor, all cores busy | measured |
| --- | --- | --- | --- |
| gateways | 1.4 | 2.3 | 3.7 to 4.0 |
| routers | 1.5 | 3.2 | 6.7 to 7.0 |
| receivers | 0.3 | 0.7 | 2.4 to 2.5 |
| one wake-up a period for each of 84 threads | 0.1 | 0.1 | |
| all | 3.4 | 6.2 | 13 |

So the nodes take about twice the floor of a busy machine. They sleep 20,000 times a second, where the floor has 4,200. This is where the time goes, by
`perf` on a third of Kestrel at full rate, on an EPYC with AVX-512:

| % of the threads' time | cores | cipher | coding | kernel's copies | rest of the kernel | waking | prefetching | allocator | checking test frames | other code of ours |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateways' workers | 0.63 | 15 | 19 | 5 | 30 | 7 | 4 | 4 | 1 | 15 |
| routers' workers | 1.07 | 21 | 1 | 11 | 22 | 7 | 8 | 3 | 1 | 25 |
| receivers' workers | 0.34 | 15 | | 7 | 9 | 12 | 5 | 3 | 23 | 27 |
| routers' control | 0.13 | 2 | | | 20 | 15 | | 9 | | 53 |
| the emulator | 0.63 | | | 27 | 42 | 11 | | 2 | | 17 |

## What was tried on the gap
Each change was played by itself beside the unchanged build, at the same time, on a quarter to a third of Kestrel at full rate. Two copies of one build agree within 1%.
Figures are the nodes' time against that build's. Four trials that met a badly stalled host are left out, and four others had up to 16 repeats.

| change | EPYC 7003 | with AVX-512 | verdict |
| --- | --- | --- | --- |
| link-time optimisation, `-march=x86-64-v2` and `-fno-plt`, at 150 Mbit/s | | 1.01, 1.00 | nothing |
| huge pages for the heap, at 150 Mbit/s | | 0.99 | nothing |
| decrypt into cache, and store past it | 1.00 | 1.01 | nothing |
| no prefetch of the next packet | 0.99, 0.99 | 1.00 | nothing |
| no prefetch of its place in the pool | 1.00, 0.99 | 1.01 | nothing |
| no prefetch when sending | 1.02, 1.01 | 1.07 | worse |
| read 1 large batch a call, or 8, and not 2 | 1.00, 0.99; 1.01, 1.01 | 0.99; 1.00 | nothing |
| routers run 4 ms ahead, and not 2 | 1.04, 1.04 | 1.03 | worse, most at the receiver |
| routers look for frames 3 ms late, at 150 Mbit/s | | 0.99 | too little for the risk |
| each neighbour answers half of a fetch, and the replica decodes | 1.00 | 1.00 | decoding costs what the packets did |
| a first answer has no parity | 0.98 | 0.98 | a dead neighbour would cost a second fetch, and a needless resend |
| the emulator's media ticks every 0.6 ms | 1.00, 0.99 | 1.00 | saves 4 to 9% of the emulator, and makes it later |
| a receiver's packets wait 3 to 6 ms | 0.97, 0.98 | 0.97 | see below |
| a gateway sends three rows in two batches | 0.99, 0.97 | 0.96 | see below |
| blocks of 25 rows, so that two fill a batch | 0.98 | 0.96 | it helps only cameras of about 300 Mbit/s |

**A patient receiver** ("Let a receiver's packets wait while it is well ahead") waited only with 60 ms in hand. Even so, two fault tests in the simulator
lost frames, one with a jittery replica just after a cut. It was taken out again.

**Fuller batches** ("Try batches of a row and a half at a gateway") also save 10 to 13% of the emulator. But with a router dead and 1% loss, `code_risk` loses more frames in ten million:

| 750 kB frames | sends | runs of 4 | runs of 30 |
| --- | --- | --- | --- |
| **whole rows** | 42 | 68 | 13,241 |
| three rows in two batches | 30 | 73 | 26,853 |
| even batches, with lanes taking turns | 30 | 154 | 27,256 |
| blocks of 25 rows | 24 | 60 | 17,772 |

Frames count for more than cores, so [whole rows](every-byte.md#long-runs-of-loss) stay.

**Wrong guess:** that the quarter of the time in our own code was instructions. Better code from the compiler gained nothing, so it is most likely waiting for
memory after each wake-up. A thread starts on another core in three turns of four. The drill adds to that: without its stall watch, the nodes took 9% less, in one pair of runs.

## Where the limit lies
**Cores.** None of this was kept, and Kestrel at 150 Mbit/s still takes 0.67 of 1.0.0's cores, where the aim is 0.6. With the old test frames and the old recorder it took
7.60, 7.33 and 7.31, in turn with 11.55, 11.00 and 10.62. The first of 1.0.0's runs had 139 repeats, and the rest had none. All the small gains above come to about 8%, and each has a price in frames.
What is left is the turns, and the control threads, which are a fifth of the nodes at that rate. What did make Kestrel clean was [less work in its burst](goal.md).

**`ten-times` at 1.5 Mbit/s** has frames of three packets, so its cost is turns and lone packets, and not bytes. The nodes take 20 cores and the emulator 5, and the
burst's second takes all 31 that they may use. Whole runs repeated 797 and 333 frames, and 169,304 on a busy host.

**`every-camera`** sends 9,600 frames a second. On a full machine its floor is 16.9 cores to get them to the hub, 1.9 for the outputs and 4.4 for the
emulator's own receiving and sending. With 1.7 for the stall watch that is 25 of 31. So it could fit only if everything ran within a quarter of a
floor that has no wake-ups, no control threads and no packet that changes cores. At twice the floor it needs about 50 cores. It was not played again.
