# The storm of changes

## The problem

`simulate changes` had run on about 25 seeds. It cost 5.4 s of a core for each show, so 100,000 would take 150 core-hours. It drew no sound, still, order or copied disk, and three of its five mutants lived.

## Making it cheap

The profile was flat: no function but the allocator had 4%. So only less simulating helps. These were changed together, and not measured apart.

| | before | now |
| --- | --- | --- |
| frames a second, and Mbit/s | 50, 0.05 | 10, 0.01 |
| routers, paths, productions | 4 or 7, 2, 3 | 3 to 5, 1, 2 |
| simulated seconds | 50 to 70, with a fixed time to recover | 22 on average, ending once the show is well |
| seconds of a core for each show, on a busy machine | 5.4 (4 shows) | 0.6 (48 shows) |

What is left is mostly the schedules' reports and the links' probes.

## What it found

| shows | fault | mend |
| --- | --- | --- |
| 3 of 648 | Silence for a frame or two, when a level that followed the picture was about to stop doing so, and the picture was cut just before. Routers asked for a cut's sounds by the newest file alone | They ask by every file that is still on air |
| 3 of 648 | A repeat after several quick applies. A router kept six versions, and dropped one whose frames had yet to leave | It keeps each file that the state still names |
| 1 of 1,200 | A repeat on a camera that was removed and at once added again, and so seemed not to be new | It is new if any file that is still to air lacks it |
| 1 of 1,200 | A new production needed an order when one router lost its disk between the era's record and its founding | Two of the era's tickets are enough ([seats](seats.md)) |

Six more failures in those 648 were the checker's. It held a breakaway that was pressed after a change against that change, since its frame was captured before.

## Mutants need plots

With only random draws, 48 shows caught none of `no-review`, `any-version-judges`, `silence-consents` and `versions-spread-before-two-disks`, and a later 60 caught two of them. Each needs two or three things within a second.
So three seeds in eight now open or close with a plot, one node may be slow to read versions, and hubs are up to 115 ms apart.
Six mutants are now hunted by directed tests, which is quicker and does not depend on the draws.
A mutant that starts empty disks with no order was dropped, as it stopped the founding. `Eras.ThreeLostSchedulesAreNoFirstStart` holds that rule.

## What it does not check

- An order on disks that have lost saves excuses every earlier command of that production, though most survive.
- No other fault begins while a disk is rolled back, since two more can lose takes by design.
- It has no twins, no RTP and no packet loss.
