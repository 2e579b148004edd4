# Small frames

## Problem
`drills/ten-times.toml` has 2,000 cameras of 625 bytes a frame, and must run on one machine of 32 cores. It needed more than 32.
The frame path had been built for frames of 540 packets, where a wake-up or a fetch is spread over many. With one packet a frame,
those fixed costs were all that there was.

"A third" below is the same drill with 27 venues, 4 hubs of 7 routers and 90 outputs. Real runs are single ones, on a shared
32-core virtual machine.

## Counting first
The simulator played a third, with a tap on each send and each poll. Wake-ups within 1 ms count as one, as the real loop
gathers them. Figures are for one calm second.

| | before (8d784d6) | after (14b9897) |
| --- | --- | --- |
| venues to routers: packets | 18,100 | 28,400 |
| between routers: fetches and answers | 30,100 | 36 |
| routers to receivers: packets | 37,800 | 18,600 |
| routers to receivers: sends | 25,800 | 2,900 |
| all sends | 74,000 | 29,200 |
| wake-ups of venues' workers | 6,700 | 1,600 |
| wake-ups of routers' workers | 16,900 | 1,400 |
| wake-ups of receivers' workers | 2,900 | 700 |
| bytes from venues, as a multiple of those needed | 9.9 | 7.0 |

A router's worker now wakes once a period. In real runs of a third, routers' workers fell from 3.0 cores to 0.6, venues' from 0.9
to 0.5, and receivers' from 0.46 to 0.27. In the whole drill they take 1.6, 1.3 and 0.8. Kestrel at full rate is as it was: 11.9
cores before and after, and 2.19 and 2.21 times the bytes.

## Who holds a small frame
A hub spreads each camera over three of its seven routers, so most replicas are not holders, and fetched every frame: three
requests, three answers and their timers, for one packet.

| option | for each frame | |
| --- | --- | --- |
| three holders for the hub | 4 packets from the venue, and 7 on the LAN | 8d784d6, the loser |
| the same, with one fetch and one answer a period between each pair of routers | up to 17,000 sends a second at a third, and three wake-ups a period or more, by arithmetic | not built |
| a copy on each path to each router that asks | 12 packets for three routers | not built |
| the production's own routers are the holders | 5 packets for each production, and nothing on the LAN | 688cc1e, chosen |

Nothing new was needed but `holders_of`: dealing rows, fetching and resending work on whatever holders they are given. The price
is that productions no longer share a camera, so venues send half as many packets again. That includes the fifth packet, which
leaves a frame on three paths when a router dies. They are short packets now, since a frame goes without its padding.

The line is drawn at one packet, since only then does a holder's share make the whole frame.

## Waking less
- **A whole frame sets no timer.** Each camera's frames ripened at their own time, and each woke the thread to find that it was
  there. The gatherer now looks ahead whenever it is awake anyway.
- **Dozing.** Nothing is done with a packet from another site until a timer or a fetch calls for it, so it need not wake the thread.
  A loop that dozes sleeps on the LAN's socket alone, and empties the others before each poll. Arrival times come from the kernel,
  so receipts and advice are unchanged. It is chosen from the measured load: above 80 Mbit/s, packets should be read while they
  are in cache and before buffers fill. The simulator dozes too.
- **No pacing for a few packets.** Twenty packets spread over 15 ms cost seven wake-ups. The last 32 KiB now leave at once, and
  those for one lane leave in one batch.
- **An output is one packet.** Its list of layers had a symbol to itself. Layers that fit now lie beside the list.

## A missing frame must be cheap too
With all that, the whole drill was calm at 14 cores, and fell apart in its burst of switches. The burst fills the machine for a
second, the venues' workers have the lowest priority, and so every frame is late. Each router then chased every one.

| a missing frame is fetched | routers' workers in the burst | repeats without an excuse | |
| --- | --- | --- | --- |
| about a dozen times, as a large one is | 13 cores, and it never recovered | | 688cc1e |
| four times, on shared beats; the airer looks 15 times | 3.7 and 7.2 cores in its two seconds | 15,100 | 767ec41 |
| the same; the airer looks 4 times | 4.9 and 5.1 | 13,965 | bf343c7 |
| only when a later frame has come, and once at the last | 1.6 and 3.4 | 1,010 | 14b9897, chosen |

A frame that comes whole is either lost or late. If a later one has come it is lost, and a neighbour has it. If not, the neighbours
are waiting too. The price is up to a period more before a resend is asked for, since the sign is seen only at the next look.
[ten-times.md](ten-times.md) has the rest of the burst.

## Wrong guesses
- **That a small frame went down all twelve lanes.** It went down four. The 19 times the bytes had come from two paths, where runs
  of loss call for 16 rows. A dealer for one-packet frames was written, and dropped when the count showed that it saved nothing.
- **That fewer sends would save in proportion.** Batching outputs cut their sends ninefold, and routers' workers only from 0.7 cores to
  0.6. A worker that wakes once a period finds its caches cold, and takes some 400 us for 20 packets in and 6 frames out. Two
  fifths of that is the kernel, and no function of ours is over 5%.
- **That the allocator mattered.** `malloc` and `free` are a tenth of the profile, but tcmalloc changed nothing: 4.8 cores of nodes,
  against 4.6 and 4.7. The time is in cache misses, whoever takes them.

## Two faults found on the way
- The test of the delay advice failed on 21 of 30 seeds, and had passed on its own by luck. The advice counted the pauses between
  fetches as lateness, up to 50 ms, and had nothing in hand for jitter that falls another way. A relay now says when its share reached
  the hub, and the advice adds a tenth of the trouble. A sixth was too much on all 30 seeds, and a tenth passes on all (70b3758).
- On a full machine, test frames seemed to be captured up to 88 ms late while their venue's clock was right. The thread had been
  held up between the start of its poll and its reading of the judge's clock (bfb226a).
