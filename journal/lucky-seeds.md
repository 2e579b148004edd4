# Tests that passed by their seeds

## The problem
Any change to the media plane shifts every simulated draw. Several fault tests passed on their own seed and failed on many others, so each hid a fault of the product.
Each scene was written as a drill file, played on many seeds, and traced on those that failed.

## A cold take of a camera that has just been let go
The drill of `ColdCuts.AreQuickWhenOneRouter*` had a cut of over 200 ms on 10 seeds of 40. The plan had been a new sign that the gateway has heard the take, such as a frame that comes twice.
None was needed. The gateway had heard, and was holding back the first frame that the routers lacked. Its pace went by frame numbers, so it gave turns to up to 20 frames that had gone for the earlier take.

| change | seeds that fail |
| --- | --- |
| none | 10 of 40 |
| the pace starts again after frames that have gone | 3 of 120 |
| and a take that turns cold as it waits counts the time for which it was warm | 2 of 200, at 215 and 241 ms |

The second cause was a take of the camera on air, held behind its sender's cold take, which then cut that camera away. It allowed a whole round trip from then, though the frames were in hand.

A first draft passed 80 of 80, and was wrong: it also started again after frames that were only waiting, so a backlog left almost unpaced. `WaitForAFreshFrameAtTheLatest` caught it, by a cut that was too quick.

## A receiver that is cut off behind a nearly full port
After a stop of all routers, a port with room for 1.33 copies gives standbys nothing. Two things let them send all the same, and the queue overflowed.

| change | seeds of `NearlyFullPort` that fail |
| --- | --- |
| none | 3 of 40 |
| the allowances, which were lost in the outage, are told again at the first packet | 1 of 40 |
| while it catches up, any packet shows that a first replica is well. Its frames are late, so none is whole soon | 1 of 40 |
| both | 0 of 96 |

## A tenth too much, with no slack
The test allows 59 repeats. The steady part is exact, and all the spread is in the first 0.2 s: both replicas send into a port for 0.9 copies, and each period of that takes two more to drain.
These are the repeats of an overload of 0.4 s, of which about 8 cannot fit. Add about 32 for the test's 2 s.

| change | seeds | median | worst |
| --- | --- | --- | --- |
| none | 24 | 28 | 33 |
| A: a replica counts the queue as draining since it last sent, not since it was told | 24 | 26 | 31 |
| A and B: a sudden queue of two senders that passes under one copy stops the standbys | 24 | 24 | 31 |
| A, B and C: that also limits a router which is still at the back of the queue | 24 | 20 | 31 |
| B, C and D: a sudden queue is measured from its start, across the end of a period, and waits for a second sender | 40 | 23 | 26 |
| **A to D** | **40** | **19** | **25** |
| A to D, and first replicas shed at once too | 40 | 19 | 25 |

Before D, one packet from before the queue passed for a sender that it had spared, or raised its rate from 0.9 copies to 1.4. The last row gains nothing, and would let a measure alone cost a frame.
On 40 fresh seeds the test's own scene has 42 to 58 repeats, with a median of 50. It had 52 to 64.

## Two cold takes into a squeeze that has not shown
Seed 36 of `CutsAtTheStartOfASqueeze*` has two cold takes 26 ms apart. We kept its operators and varied only the network's draws, and it lost frames on 8 of 12.
The paths had been 77% full for 1.2 s, with no standing queue. No report of the takes' own queue [can be in time](start-of-a-squeeze.md), so the gateway must know beforehand.
It can: its own bursts had raised every path's longest way from 34 ms to about 40. `Narrowing` looks for that.

| once paths have narrowed | draws that lose a frame |
| --- | --- |
| nothing | 8 of 12 |
| backlogs may add only half to the load ("Try admitting fewer backlogs to paths that have narrowed") | 6 of 24 |
| **cold takes that double the load go without spare protection, as they do after a queue** | **0 of 40** |

Four live cameras and one backlog still overflowed the queue. A false sign, such as a route that is 5 ms longer, would also have made a cut slow.
With the rule that was kept, it costs a small venue its spare protection for about 0.1 s while two cold takes overlap. Takes in the first second of a squeeze are not helped, since the sign takes that long: the scene still has repeats on seeds 12 and 61, of 80.

## An order that kept a production off air
`Commands.TwoEmptyDisksWaitForAnOrder` failed on 2 draws of 20. A desk repeats an order every 200 ms, and a router keeps its verdict on a start for 250. So the router with the old disk learnt the new era, was still in doubt,
and took the next repeat as an order for another. That went round every 400 ms. A router now takes no order in an era in which it has not run until its doubt has lasted 3 s, as at a first start. 60 draws of 60 pass.
A test that moved the order through 20 phases did not meet the race without the mend, and was not kept.
`Spares.MakeUpTheTwoThatAnOrderNeeds` had failed on 10 draws of 16, and now fails on one. There the ordered start lacks a booking that was made just before two of the three disks were lost.

## What is left
`fabric_test` was played on two other seeds, and `whole_show_test` without its random drills and storms on one and about two thirds of another. Apart from the above, these hold only on some.

| test | fails on | what is known |
| --- | --- | --- |
| `TenthTooMuchInAnyLayout/FarStandby` | 4 seeds of 32, and 2 before these mends. Later 3, with 63 to 89 repeats for a limit of 59 | The product is wrong. The standby in another hub is not limited until a frame breaks or all its packets wait. Until then it sends what the first replica sheds, with parity, and the queue reaches 100 ms |
| `Congestion.ARouterKnowsWhatIsShed*` | 5 seeds of 12 | The test is wrong. It wants five cold takes to each warm one, of the 5 to 13 that its operators happen to make. In three failing seeds, all 9 warm takes were of a camera that was on air, or had been taken within the last second |
| `Routers.KnownBugOutputsThatAreNotShed*`, as it was | 8 seeds of 12, and 9 before the media plane changed | The product is wrong, and by more than the test's one seed showed. On 5 seeds, seven outputs that are not shed lose 14 to 79 frames of 150. On 2, four or five outputs are shed and the rest are clean. It has since been [mended](shedding-by-rank.md#a-lag-that-wanders) |

## Mended since

| test | who was wrong | cause |
| --- | --- | --- |
| `TwinGatewaysLedByEither.*/0` | the product, by a wrong answer | [Twins that got the time together](one-table.md#twins-that-get-the-time-together) each laid a table |
| `OutputRemoval.ThatIsForced*` | the product | A router that got the file after the other two had adopted it found nothing left to lose, and never logged the loss. It now keeps the state from just before. 32 seeds of 32 pass |
| `AsRunLog.ADayGoesEachHour*` | the test | It read uptimes from 0 by a desk's clock, which the seed had started elsewhere. They now count from that desk's present, and 12 seeds of 12 pass |
| `Congestion.KnownBugCarriedCamerasAreBackSoon*` | the test | It met its bug on 10 seeds of 12, so the bug is still there. It now tries seeds until one does, with the same limits on each |
