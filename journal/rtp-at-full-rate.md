# Taking in 24 cameras of RTP

## The problem

24 JPEG XS cameras at 300 Mbit/s are 631,000 packets a second. Unlike the fabric's own senders, a camera may send
them one at a time, so that GRO joins few or none. `bench/rtp_load` runs them into one venue, through three routers and
out of one receiver as 10 outputs, over loopback, and compares every byte that comes out. `--no-gro` sends a packet a
call. All the runs below shared a 32-core virtual machine with other heavy work, at a load of 25 to 100.

## The steps

| design | runs without GRO | packets dropped at the venue's sockets |
| --- | --- | --- |
| a reading thread for each worker, cameras shared by a hash (ce38d4c) | 1 of 10 s | 56,018 |
| twice as many threads, cameras dealt out in turn (50ae609) | 3 of 15 s | 706, 0, 3,314 |
| those threads at the media threads' real-time priority (15762b3) | 9 of 15 or 20 s | 0 in each |

With GRO, none of the three dropped a packet, so a benchmark with only batched senders would have passed the first.
The guess after the second step was that the threads were still short of CPU. But the whole venue used 2.2 cores on six
threads: they were waiting behind other programs.

A thread also waits out the rest of a millisecond after each round of reading, rather than wake for every packet. It
costs a frame up to 1 ms of its slack, and none of its timing, which comes from the kernel's stamps.

| cores of the venue | with GRO | without |
| --- | --- | --- |
| waking at once (one run of 8 s) | 1.41 | 2.89 |
| once a millisecond (three runs of 15 s) | 1.03 to 1.12 | 1.46 to 1.53 |

## The result

With coded protection, three runs of 15 s each way lost none of 18,000 frames in or 7,500 out. The receiver used 0.56 to
0.60 of a core, and each router 0.38 to 0.44.

Twelve earlier runs of 20 s, with duplicate protection and at a higher load, lost nothing on the way in. Four lost
frames on the way out: 4, 10, 20 and 190 of 10,000. In each a camera's thread was also held up, for 24 to 44 ms, and a
receiver skips any frame for which it wakes more than 10 ms late. The run that lost 20 had 10 skipped and 10 repeated,
which fits one stall of the whole machine. The other three were before the benchmark told those apart.
