# Lending a gateway's pages to the kernel

## The problem
The kernel copies each batch once for each path. Under `duplicate` that is four copies of the same bytes, and was the largest item of a gateway in `768-flows`.

## Options
| option | what came of it |
| --- | --- |
| `MSG_ZEROCOPY` everywhere | Loopback copies all the same, so a drill would show nothing of it. |
| Splice everywhere, from a ring that is large enough | Nothing says when a page is free. In a trial, a ring of 8 MB that lapped spoiled 127,000 waiting packets. A larger one only needs a longer stall. |
| **One ring, and a borrower that says what it still holds** | On a card that is `MSG_ZEROCOPY`. In the link layer it is splice, and the thread that reads a parcel counts it back on the board. Chosen. |

The ring has chunks of 2 MB, and takes the first that nobody holds. If all 128 are held, the oldest gets new pages (`MADV_DONTNEED`), and the kernel keeps the old ones for the packets in them.
So no size of ring, and no length of stall, changes a waiting packet. A chunk that came back at once is in cache, and is sealed into directly. Any other is written with streaming stores.
The layer's loans last as long as the path's delay, so a drill pays for that copy, and a card would not.

## What it gained by itself
`bench/lending`, on a busy EPYC with AVX-512, through a veth whose queue drops everything, in place of a card. Two runs, in ns for each send:

| packets | paths | copied | lent |
| --- | --- | --- | --- |
| 9 | 1 | 3,672, 3,710 | 4,658, 4,662 |
| 22 | 1 | 4,272, 4,347 | 4,851, 4,850 |
| 22 | 4 | 4,014, 4,047 | 4,315, 4,312 |
| 44 | 1 | 6,744, 6,827 | 5,382, 5,519 |
| 44 | 4 | 6,228, 6,148 | 4,352, 4,333 |

I had guessed that lending pays from 12 kB. It pays from about 40, and the layer uses the same limit, so that a drill gains nothing that a card would not.
**No real card was at hand.** On one, each notice also wakes the worker, which this does not measure.

In drills, on a quiet 32-core EPYC without AVX-512, whose kernel does not zero new pages:

| drill | gateways' cores without | with |
| --- | --- | --- |
| half of `every-camera`, with rows that fit a batch | 7.26, 7.04, 7.33 | 7.11, 7.25, 7.17 |
| a quarter of `768-flows` at 300 Mbit/s | 3.21, 3.20, 3.18 | 2.53, 2.44, 2.45 |
| the same, for all nodes | 7.97, 7.90, 7.79 | 7.07, 6.73, 6.78 |

So it gains where a batch takes several paths, and nothing in a drill where each takes one. Routers send each batch once, and do not lend.
