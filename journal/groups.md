# A venue of several gateways

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

Each gateway of a venue took every camera, so a second one was a twin and added no room. `check` asked up to 33 cores and 78 Gbit/s of one machine for the largest venue.

## Groups

A group is a `Site` with its own sources and gateways, and a flow names its group. A camera still names its venue, and a production that uses a venue lists its groups too.
So the media plane did not change at all, and nor did mixes, fallbacks or the as-run log. About 20 places that went from a camera to its gateways now go by its flow.

Making the group the camera's venue, as for a cascade, was considered and not built. Every mix, fallback, token and report would then have had to go back from group to venue.
The venue's own gateways stay as the first group, so that a group is a pure addition to a file that is on air.

With each gateway held to one core in the simulator, and cameras of 300 Mbit/s all on air for 4 s:

| groups | cameras | repeats | gateways' cores |
| --- | --- | --- | --- |
| 1 | 23, 24 | 0, 0 | 0.97, 1.00 |
| 1 | 25, 26 | 1,305, 1,753 | 0.94, 0.90 |
| 2 | 46, 48 | 0, 0 | 1.95, 2.00 |

That is twice the load. It was measured again after thin copies and other changes to the gateway had come in. One group was then clean at 22 and 23, and lost 1,353 frames or more
at 24 and above. Two were clean at 42, 44 and 46, and lost 2,260 at 48. That is still twice, and `drills/two-groups.toml` keeps 42. It has not been run live. Also, 44 random drills of six kinds passed with their venues split in two.

A camera changes groups only while nothing uses it, by the rule for removals, since its new gateways cannot go on from the old ones' frame numbers.
Groups share one list of tally displays. Each leaves the others' alone, or they would put out each other's lamps.

**Groups do not confer about their line.** `thin-path` has no repeat on the programme with one group, and 104 with two: the programme's group sheds its own
replay feeds, but the other goes on sending one. A fixed split of the line would shed the programme when the line had room. The cure is for routers to pass
each group the others' ranks and rates. That is not built, and is a known issue.

## A venue's own line

**Paths.** A venue may have the first few of the show's paths. Its nodes have only those endpoints, and its usual delays only those entries, so all that plans from them
is right with no change. Live, a venue went from four paths to two and back, and only its gateway restarted.

**MTU.** The show keeps the MTU that a link gave it when that link is mended or leaves. **A venue with a smaller MTU than the show's still restarts every node.**
A symbol has one size from gateway to receiver, in every pool. Two ways round that were considered and not built. IP fragments double the packets and are dropped by
many NATs. Splitting packets on that link alone belongs in the sockets' hottest path.
