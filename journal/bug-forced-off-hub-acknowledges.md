# A hub that had been forced off went on acknowledging

**Found by** the test of known bugs. Two hubs were cut apart, and a venue reached both. One was ordered to start the production, by a forced move or on two routers. The other acknowledged a take, a booking and a lock, which went when they met.

**Cause.** Routers asked only receivers about later eras, and only before a start.

**Fix.** They ask gateways too. A router takes no commands, under `schedule_superseded`, while all its receivers or all the gateways that it reaches know of a later era on other routers.
It learns nothing from them and goes on airing, since a stolen bundle must not end a schedule. A desk's word does end it.

**Wrong guess.** The first fix gave no way back. The test of the fixes lost the new hub, and the old one refused takes for good. A superseded schedule is now not live to desks, and an order begins an era above the one that its venues know.

**Test.** `OldDisks.AHubThatWasForcedOff*`.

**Cost.** The old hub's operators get `unknown`.

**What is left.** A hub that is cut off with a venue of its own sees just what it would see if the other hub had died, and then it must go on. When they meet, its desk's count raises `schedule_forked`, and the desk names those of its last 32 commands that are lost, unless it has restarted. The as-run log does not mark them.
