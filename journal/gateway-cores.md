# A gateway's cores

## Problem
Gateways' workers took 2.2 of a calm Kestrel's 11.5 cores. By `perf`, the kernel was 37% of that, parity 18% and the cipher 12%, with 6% more in fetching
its bytes. With frames of three packets it was another story: a quarter went on frames that nobody had asked for.

## How it was measured
Builds played the same drill at the same time, on the same eight cores of a busy Xeon virtual machine with AVX-512 and GFNI, with the emulator as a layer.
Figures are the gateways' cores, control threads included. Compare only those in one row. The stall watch was off, and three drills could share those cores,
so 5 runs of the third failed, one with a repeat. The three that were read had a picture that left late. All five had the trade of rows, which most runs had.

- The **third** is 3 venues of 24 cameras at 300 Mbit/s, and 8 outputs.
- **Small** is 8 such venues at 1.5 Mbit/s, and 32 outputs in two hubs.
- **Duplicate** is a quarter of `768-flows`.

## What each change gained
| change | drill | before | after | |
| --- | --- | --- | --- | --- |
| parity by GFNI (000ff800) | third | 0.645, 0.653, 0.658 | 0.571, 0.582, 0.588 | kept |
| every second row lends its overflow (37a10cd2) | third | 0.487, 0.474, 0.509 | 0.471, 0.456, 0.492 | taken out, for its risk |
| rings, and jobs that keep their memory (68b630d3) | third | 0.517, 0.519, 0.508 | 0.505, 0.505, 0.501 | kept |
| | small | 0.279, 0.271, 0.288 | 0.261, 0.260, 0.273 | |
| a test signal's frame is made only if it is sent (107f1e28) | third | 0.505, 0.505, 0.501 | 0.485, 0.487, 0.477 | kept. Only drills and rehearsals gain |
| | small | 0.261, 0.260, 0.273 | 0.241, 0.238, 0.249 | |
| a period's smallest frames take the same lanes (8b204586) | small | 0.241, 0.238, 0.249 | 0.229, 0.233, 0.240 | kept. Routers took 0.4 to 2.5% less |
| all but the first and the last | duplicate | 0.742, 0.731, 0.718 | 0.717, 0.707, 0.696 | |

A frame's way still has a few allocations, for the list of its rows' shares and for its grain. The allocator is under 1% of a worker in the third, and 4% in small.

## Parity
Debian's ISA-L looks each half of a byte up in a table. GFNI multiplies 64 bytes in one instruction. Twelve rows from twelve are 264 of those for each packet of
data, which at one a cycle is about 95 ns.

| ns for each packet of data | in cache | one camera, from memory | four cameras in turn |
| --- | --- | --- | --- |
| ISA-L | 433 to 456 | 497 to 528 | 494 to 550 |
| GFNI, a column at a time, fetching the next block meanwhile | 141 | 169 | 200 |
| **two columns at a time**, so that one instruction adds both | 103 to 155 | 155 to 214 | 184 to 215 |

In an earlier series on a slower host, one camera took 309 with nothing fetched ahead, 259 with the next block's sources, 250 with its results too, and 303 with
results stored past the cache. Processors without both AVX-512 and GFNI keep ISA-L. A test holds the two to the same bytes.

## Stripes lost
The plan was to code about 22 columns, send all their rows while they were in cache, and go on to the next 22. In a loop of parity and cipher, stripes of 15 columns
saved 0 to 80 ns of about 500 for each packet of data, and 30 to 90 against four cameras in turn. With the kernel a gateway spends about 1,500.

But a stripe brings a block's symbols closer together on each path, and that distance is what guards against a long run of loss. Keeping a block in cache and keeping its
symbols apart are the same distance, pulled both ways. Frames of 750 kB lost in ten million, with a router dead and 1% loss, by a model that gives `code_risk`'s own figures for the first row:

| order | sends | packets for each of data | runs of 4 | runs of 30 |
| --- | --- | --- | --- | --- |
| **whole rows of 46** | 48 | 2.02 | 124 | 1,193 |
| stripes of 23 | 48 | 2.02 | 131 | 11,704 |
| 13 rows of data, so that a row fits one batch | 26 | 2.01 | 158 | 1,779 |
| 15 rows | 30 | 2.03 | 11 | 805 |

## Fuller batches mostly lost
A batch holds 45 packets, and a row of a 300 Mbit/s camera has 46. So it leaves as two of 23.

**Lending.** Every second row on a path gave its last symbol to the other row of its lane: 36 sends, with the blocks in the same order as before. The guess was that one block
in 46 could not matter. But in that block a path's lanes take turns by twos, and a run need cover only that one. A send turned out to cost only about 3 µs.

| `code_risk --which`, lost in 30 million to runs of 30 | router 1 dies | router 2 | router 3 |
| --- | --- | --- | --- |
| before | 3,595 | 3,217 | 3,098 |
| lending | 4,357 | 4,370 | 3,151 |
| **no lending, and the trade of rows** | 3,183 | 3,125 | 3,656 |

**Fifteen rows** would save 18 sends, or 60 µs a frame, and cost 30 in parity, or 80 without GFNI. With its worst path dead it loses 368 frames where twelve rows lose 268.
It helps only cameras of 300 to 375 Mbit/s, and was not built.

**What stayed** has no price. Rows that have a stretch of their paths to themselves leave in even, full batches, and each path carries the same packets in the same order.
That is a copy for one router, at 28 sends for 48, and every whole copy of `duplicate`. None of the three drills gains by it, so it has no figure of its own.

## The trade of rows
The router that sends a frame on held 4 of its 12 rows of data. Now rows trade places after the deal, so that all its 8 are data. Dealing the data to it first would have put its
two rows side by side on each path, which [costs 2.5 times the frames](every-byte.md#long-runs-of-loss). The deal starts from that router in every hub, so one trade serves all copies, and each
symbol is still encrypted once.

By itself it gained nothing: routers took 0.972, 0.948 and 1.002 cores before, and 0.968, 0.942 and 1.002 after. Replicas still fetched then, and each neighbour answered with as many rows as were lacking.
It halves what holders that push must send. Its price is that the last data leaves 6 ms later, so a frame in a hurry trades nothing.

## Where the limit lies
| % of a worker's time, by `perf` | kernel | cipher | parity | fetching and heading packets | the emulator's layer | all else |
| --- | --- | --- | --- | --- | --- | --- |
| third | 40 | 17 | 10 | 9 | about 8 | about 16 |
| duplicate, before these changes | 62 | 8 | 3 | 2 | about 11 | about 14 |

In the kernel, the largest item is the zeroing of each page that a packet is then copied into: 12% of the third, and 24% of duplicate. That is this kernel's `init_on_alloc`.

## The least delay
At 78 ms, `quickest-paths` cut to 15 s had 9 repeats in one run before these changes, as its gateway learnt of the cut path. After them it had none in three runs, and 24 seeds of 24 passed in the simulator.
Nothing was changed for it but the time that parity takes, so so few runs may be luck. A quicker pace than a third of a period would look better only because [the emulator's paths have no rate](deadline.md).
