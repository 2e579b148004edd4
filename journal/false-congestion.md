# What looks like a full path, and what makes one worse

The first congestion control (686f500) passed `congested-venue.toml`. The scenarios of `tests/fabric`, written afterwards, found it
wrong in both directions. All figures are from the simulator: cameras of 20 Mbit/s, four paths of 30 ms, a delay of 200 ms.

## Resends made it worse
Two cameras sent 28 Mbit/s on each path, and each path was cut to 19. Frames that were only waiting in the queue looked lost, so both
replicas asked for them, and the venue sent each answer on every path: 110 Mbit/s for a moment. Resends were capped at a tenth of the
traffic, but the credit had been saved up while all was well.

| change | repeats in that scenario |
| --- | --- |
| none | 10 |
| a router asks only once a later frame of the camera has shown; the venue resends nothing, and takes nothing back, while a queue stands | 0 |

## It saw queues that were not there
| cause | what happened | now |
| --- | --- | --- |
| one flipped bit in a stamp | Copies are dropped undecrypted, but their delay was still believed. Every idle camera stayed shed | a delay counts only from the newest authentic packet, for one more decryption a batch |
| a replay, or jitter on a thin flow | A moment with only late packets read as a queue | the same rule |
| two paths get 60 ms longer | All ten idle cameras were shed | a queue builds up, so extra delay that comes in one step is discounted |
| every path is cut for 50 ms | One stretch with 38% loss shed them too | loss beside a silence counts only after three stretches |

Waiting three stretches for all loss was tried first. It cost repeats at the start of a squeeze behind a 5 ms queue, where loss is the only
sign. Taking cameras back by doubling cost 14 more there, as loss shows two steps late, so after loss they return one at a time, at half the pace.

## What is left
Behind a 5 ms queue, finding the limit again costs one or two repeats on 2 seeds of 8. Resending on one path instead of four did not help.
A squeeze that begins amid previews and cuts costs one repeat on 1 seed of 8.
