# Which routers hold a camera's frames

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

A router probed, fetched from and ordered pushes of every other router in its hub. Any of them that was down ended every standby's saving.
So a spare that carried nothing could double the work of those that did, by dying. Past eight routers, two could also share a `holder_bit`, and a push was then withheld.

## What was built

Each router works out, for each group of cameras, the routers that carry for the productions which use it (`show/holders`). It adds reserves while fewer than
three of those are within reach, and keeps one more linked (`router/neighbours`). It watches, asks and orders only these.

It also **names them to the gateway**, which chooses only among them (`venue/holder_choice`). Before, it named the routers that it could not reach. With a shorter list that
would be unsafe: a gateway that had a new version first would spread a frame over routers that the replica did not yet ask. A router that leaves the list
is still asked for 3 s, for the frames that it holds.

A standby now saves its work while each group has three holders and each output its other replica. In a hub of three that is the old rule.
A replica whose bit is shared among the holders sends zero in its push orders, and so gets one copy too many in place of none. With holders eight places apart, it fetched 946 times in 2 s without that, against 36 for holders side by side.

All figures are from the simulator. One production of six outputs at 60 Mbit/s, for 4 s:

| routers in the hub | an idle one is | pictures sent, before | after | routers' cores, before | after |
| --- | --- | --- | --- | --- | --- |
| 4 | alive | 1,255 | 1,252 | 0.29 | 0.29 |
| 4 | dead | 2,395 | 1,253 | 0.33 | 0.27 |
| 12 | alive | 1,261 | 1,259 | 0.52 | 0.43 |
| 12 | dead | 2,392 | 1,260 | 0.54 | 0.40 |

`six-routers` at 10 Mbit/s had no repeat in seven seeds, before or after. On its own seed it sent 3.679 and 3.680 times the bytes.

## The design that lost: exactly three for each group

The plan was three holders for each group, whoever uses it, so that nothing would grow with the hub at all. It was built ("Try exactly three holders for each group").
Here productions on three routers each share one venue of 24 cameras at 40 Mbit/s. Figures are Mbit/s, from one run each.

| productions that use it | holders | from the venues | over the LAN | into the busiest router |
| --- | --- | --- | --- | --- |
| 2 | a fixed three | 961 | 302 | 300 |
| 2 | those that use it | 960 | 121 | 238 |
| 4 | a fixed three | 2,018 | 829 | 657 |
| 4 | those that use it | 2,019 | 429 | 254 |

A fixed three take all of a venue's bytes however many routers there are, and every other replica needs whole frames over the LAN. A file that works today
could overload them. So the holders follow the users. The price is that probes and fetches still grow with the square of the routers that share one group,
and that a camera which several productions air is spread over more than three.

## As-run indexes

Every router asked every other for its index at each version, and every 10 to 20 s in a show of 80. A router that holds none of the asker's logs, and is not to, is now
asked once at the start, again if the asker gets other logs to keep, and otherwise once in 1.5 to 3 s for each router of the show. Shows of up to 13 routers are as before.
Ten idle routers of twenty sent each other 1,642 packets at a new version, and now send none. A log that comes back on such a router's old disk is copied later, though a search finds it at once.

## Not done

`ten-times` at 1.5 Mbit/s passed in the simulator before these changes, on 18.8 cores. It fails live because its burst fills 32 cores, and it was not run live again.
These changes will not cure that. Each of its 80 routers carries for a production that may use all 80 venues, so none of its links to gateways or neighbours can go.
