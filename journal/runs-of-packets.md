# What a packet costs between the socket and the frame

## The problem
Routers and receivers spent 0.7 cores of a calm Kestrel on looking things up for each packet: its flow, sender, key, ring and traffic count.
A batch has 20 to 44 packets, which mostly differ only in counter and index.

## What was kept
Each row ran beside the one before it, at once, on 8 cores of a busy Xeon with AVX-512. The show is a third of Kestrel: eight outputs, in one hub, for 10 s. All runs passed.

| change | cores of nodes before | after | routers | receiver |
| --- | --- | --- | --- | --- |
| work by the run | 1.972, 2.013, 2.030 | 1.891, 1.932, 1.952 | −4% | −10% |
| the four below | 1.898, 1.946, 1.873 | 1.862, 1.913, 1.842 | −3% | −3% |

The four were timed only together, so the figures for each are from profiles and `bench/packet_passes`.

- **Prefetch two symbols ahead, into the second cache, and across pages.** Reading and decrypting a packet fell from 447, 438 and 446 ns to 415, 414 and 411. With no prefetch it takes 530.
- **The last authentic header is remembered.** It gives the next packet's key, and vouches for a run's stamp, which used to cost each batch a second decryption.
- **The pool has no lock.** A frame's pages are chained, and go back in one step. The profile shows no gain. It is kept because playout can no longer wait for a thread of lower priority there.
- **A batch reads one clock, and not four.** The profile shows no gain: reading the clock waits for earlier loads, and is blamed for them.

## How near the floor
| ns a packet at a router, on that Xeon | floor | now |
| --- | --- | --- |
| read | 183 | 183 |
| decrypt | 171, if the result stayed in cache | 230, into the pool |
| find the run, and merge | 0 | about 70, by the profile |

Sending costs about 290 in the kernel and 200 to fetch and encrypt. Of the kernel's part, the most is zeroing each new buffer, which `init_on_alloc` has it do.

## What gained too little
| trial | result |
| --- | --- |
| Read 1 or 4 large batches a call, and not 2 | 1.557, 1.482, 1.565 and 1.553, 1.476, 1.553 cores, against 1.541, 1.488, 1.555. With three shows on the 8 cores, one run of each failed a check, with no repeat. |
| Compare headers as masked words | 1.640, 1.633, 1.597 against 1.642, 1.636, 1.603. The time was a wait for the header's line. |
| Prefetch every second line; for writing; clear the room first with `rep stosb` | 452; 449; 572 ns, against 413 |
| Write the next header before encrypting this packet | Lost in the noise, at about 190 ns |
| Stream past the cache, read into a ring, gather, splice | See [encrypt-once](encrypt-once.md). |
| Symbols of 1,392 bytes, which are whole blocks | OCB takes 211 ns and not 237, and GCM the same. It needs a shorter tag, so it was not built. |

Two more were not built:

- **No allocation for a frame.** Merging one still makes five: its store, two tables, the grain and the grain's list. All of a router worker's allocation is under 2% of its time.
- **Check parity only when it is wanted.** About half of what routers read is parity, and most is never used. To store a packet unchecked takes 283 ns against 413, so Kestrel might save 0.15 cores.
  But a router could then count on rows that are forged, and learn of it only when there is no time to ask again.
