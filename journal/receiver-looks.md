# A receiver looked at whole frames again and again

## Problem
With 60 outputs of 1.5 Mbit/s in three productions, a receiver's worker took 0.12 of a core, or 40 µs for a frame of three packets. The runs are of `rtp_show`, one each, on a busy Xeon.

| | cores of the worker |
| --- | --- |
| before | 0.12 |
| flat tables in place of maps, no lock for the plan, and receipts only for outputs with news | 0.12 |
| and a whole frame is not looked at again until a lease changes | 0.09 |

The guess was the maps and their allocation. They were not it. A profile put two fifths of the time in the search for missing frames. Each search began at the next frame to play,
and checked every frame that was already whole against its lease: a lock, four look-ups, three hashes and a symbol that had left the cache.

A lease comes with every tick, so counting leases would have started the search again as often. `LeaseHolder::hear` says instead whether a lease changes any answer that it has given,
which only a cut or a fault does. Playout still asks the lease itself, so a mistake here could cost a request for a missing frame, and could not air a wrong one.

## Not done
A frame still allocates its list of layers and their grains. The allocator is about 3% of that worker.
