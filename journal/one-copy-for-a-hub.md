# One copy of a camera for each hub

## Problem
At `first-show` Kestrel's venues sent 9.8 times the bytes that were needed, and the nodes took 15.6 cores. The aim is
2.3 times, while any one path or router may fail without warning.

## Options
| option | bytes / needed | cores of nodes | commit |
| --- | --- | --- | --- |
| A whole copy on each path to each replica | 9.8 | 15.6 | d109ce0, the loser |
| A coded copy to each replica | about 5, by arithmetic | not built | |
| One coded copy, spread over three routers, which pass on all that they get | 2.2, and 1.3 times the camera's rate on the LAN for each replica, previews too, by arithmetic | not built | |
| The same, but a replica fetches only what it lacks, and only for air | 2.20 | 12.3 to 13.4, later 11.4 | 686f500, chosen |

Fetching won on more than bytes. It needs no standing requests between routers. A take of a warm camera is the same
as any other frame: ask now. And the request is the same message that asks a venue for a resend.

## The shape of the code
Symbols fill a table of at most 12 rows, and each column is a block. A row is one or two batches, and goes down one
lane (a path to a router). So a run of lost packets takes one symbol from each of several blocks, and losses within
a block are nearly independent. That is why 12 of 24 is enough here, where 24 of 48 would be needed with blocks sent
one after another, and encoding costs half as much. With four paths and three routers each lane has one data row
and one parity row.

Decoding waits until the frame is needed. Taking the first 12 rows to arrive would mean rebuilding half of every
block. By then nearly all data has come, and what is left is usually one symbol in a few blocks, so only a 1 by 1
part of the matrix is inverted. Decoding and encoding together are 5% of the nodes' time.

## What failed
- **The first version collapsed at full rate**: 59,866 repeats, 10.8 cores in the routers, and the pool at its limit.
  It had passed 100 simulated shows. A holder that fell 2 ms behind was asked again, answered twice, and fell further
  behind. The simulator's threads are never behind. A holder now remembers for 40 ms what it has sent to whom, and
  drops an answer that it could not send in that time.
- **A newcomer's copy stood for the hub's.** A restarted router asks before its other paths and its neighbours are up,
  so its copy went down one path to itself alone. The venue saw that the other replicas could fetch from it, and sent
  no other. The independent check found it, as one repeat 0.2 s after a restart. A copy now serves an asker only if it
  is spread nearly as widely as the asker's own would be.

## The price
Both replicas in a hub now share one copy's fate. A router and a path that fail in the same 150 ms use up the code:
see [coded-or-duplicate.md](coded-or-duplicate.md).

## A router that stayed behind
In a 300 s run of `768-flows.toml` at 25 Mbit/s, one stall of 103 ms left all three routers at a full core for the remaining four
minutes, with 117,403 repeats. They had been at 0.6. A thread that is behind finds every frame missing, and looking for 64 carried
cameras' frames, and asking for them, took the time that it needed to catch up. It now rests between looks, in proportion to their
length, and asks three times at most for a frame that is not on air. `drills/catching-up.toml` stops the routers for 150 ms:
8,421 unexcused repeats before, and none after.
