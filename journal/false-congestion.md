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

## One bad path, and coming back
About one random drill in a thousand still lost carried cameras. Two sweeps aimed at it: 300 small shows that carry every camera, with
up to 2 s of loss, jitter, delay or a limit, once on one of a venue's paths and once on all. All cameras had to be back 2 s later.

With two paths, a bad one could not be rested, so the venue shed cameras that the other carried whole. Resting it anyway would leave
nothing if the good one were then cut. So it stays in use, and one full path never sheds: spare protection is there for just that.

The larger class was slow recovery. Two calm seconds, and two more for protection, followed even a squeeze of 0.12 s.

| change | failures in 300, trouble on all paths |
| --- | --- |
| one full path never sheds | 61 |
| a trouble under 3 s old is probed after 0.7 s, and each step adds half to the load | 3 |
| late news of what a queue dropped no longer sets the slow pace that loss needs | 1, with the changes below |

Half is what spare protection can lose if the whole step is too much. A trouble that has lasted is still tried a camera at a time.

At 25 frames a second, receipts often fell between frames and said nothing of a path. A good path then seemed unused, and the bad one
seemed the only one. A receipt now looks back 40 ms.

Letting batches run 2 ms ahead of their pace, to save wake-ups, cost 8 or more repeats at the start of a squeeze behind a 5 ms queue: the
pace is set by all twelve cameras, so the two on air left in one burst. With idle cameras behind them they now run only 0.5 ms ahead.

## Brisk steps need a firm brake
With brisk steps, `congested-venue.toml` failed three runs of three on real processes. Its squeezed venue alone, simulated, showed why:
a relapse only halved the idle cameras and waited two round trips each time, while the queue crept to 94 ms of its 100. Now a queue
sheds every idle camera at once, and one over 60 ms is never left to drain. That left 2 seeds of 24 with repeats, both at the start
of the squeeze, with four cameras on air and little else to shed. There, protection now goes as soon as the queue passes 40 ms: 0 of 24.

## What is left
Behind a 5 ms queue, loss is known too late for any of this to help, and a squeeze still costs 1 to 6 repeats on 3 seeds of 6.
Each sweep still has one failure: five carried frames come back late after 98% loss, and one is lost when one path of two slows by 130 ms.
