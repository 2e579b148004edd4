# A second copy on silence

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

A camera on air sent twice its data, to ride out a failure that is seldom there, even where the delay had time to mend it. `six-routers` took 2.24 times the bytes.
[Thin copies](thin-copies.md) had been tried, and [lost frames](bug-thin-copies-lose-frames.md): they waited to be asked, and a slow router did not ask.

## The design

The gateway now sends the full copy unless it is told not to. It needs the word of two holders, so that any one may then fail and leave the frame whole in the hub.
It goes thin only while such words have been coming, so the two ends need not agree on anything. The second copy leaves as soon as the receipts are overdue, and not at the last moment, which keeps the rest of the slack.

## What it costs

All in the simulator, with one build and the rule on or off. `six-routers`, seed 1, with no repeat in either:

| | bytes | cores: gateways, routers, receivers | cuts, p50 and p99 |
| --- | --- | --- | --- |
| off | 2.24 | 0.66, 1.44, 0.46 | 48 and 104 ms |
| on | 1.50 | 0.58, 1.70, 0.45 | 46 and 110 ms |

A third of the bytes goes, for 7% more cores in all. The standby now makes every frame whole. On two paths that took the LAN from under 0.38 of a camera's rate to 1.28.
We kept it, since a venue's lines are dearer than a hub's cores and LAN, which are sized for a failed replica anyway.

Two outputs of 60 Mbit/s, 200 ms, 90 cuts a minute, 0.5% loss, and six of one fault in each of three runs:

| fault | repeats: off; on | bytes: off; on |
| --- | --- | --- |
| a router stops for 120 ms | 0; 0 | 2.32; 1.58 |
| a router is 150 ms slow | 0; 0 | 2.80; 2.79 |
| a router loses 30% | 0; 0 | 2.47; 2.02 |
| a path is cut | 0; 0 | 2.31; 1.60 |
| the gateway stops for 80 ms | 0; 0 | 2.32; 1.43 |
| all paths are out for 60 ms | 1; 1 | 2.55; 1.70 |
| all paths lose 15% | 0; 0 | 2.84; 2.08 |
| a router stops, on paths that are limited to 110 Mbit/s | 0; 0 | 2.48; 1.82 |

78 drawn drills with two faults each had no repeat before or after, and their bytes fell by a quarter. Two more seeds of `six-routers` took 1.49.

## What we got wrong

Two receipts were first taken from any routers. Where two productions share a copy, one's replicas could then confirm a frame that the other's could not fetch. This was found by reading.
A copy is now thin only if all that it serves can reach all its holders.

## Not done

- One live run only: the first fault above had no repeat, at 1.68 times the bytes.
- Twins, previews and carried cameras never go thin.
- `framelock check` still counts full copies, and a standby that does not fetch.
