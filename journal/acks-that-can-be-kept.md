# No `ack` that cannot be kept

**The problem.** Two faults had one shape. A hub that had lost its uplink went on acknowledging after its production was forced off it, and those takes were lost when the link came back.
A router whose 50,000 waiting rows were full acknowledged cuts that the log then lacked.

**The rule.** The command is still obeyed, so a slate still works. The router withholds the `ack`, and says why. The desk keeps that reason, goes on asking, and gives it with `unknown` if no router does better in 8 s.
To answer `unknown` at once was the first plan. It would let one router with a full disk outrun two that are well.

**When is a hub in doubt?**

| option | |
| --- | --- |
| It hears no node at another site. | The first try. A hub that is cut off together with any far desk or receiver goes on acknowledging, though neither can tell it of the order. |
| It hears none of the production's gateways. | A show in one hub would lose its answers with its only venue. |
| **It hears none of those gateways, and two of the show's routers are silent.** | Chosen. An order needs two routers, and any router or gateway that is heard would pass the news on. |

That was too wide at first. On a rigging day, with the venue not yet up and two spares switched off, every command was `unknown`. An order comes only through a desk that does not see the production run, so a hub's own
routers now count only while a desk is silent too. Another hub's always count, since it can start a desk that this one has never heard of.

The doubt begins after 10 s, so that a short break costs nothing, and at once for a router that has just started. Otherwise each restart would give a replaced hub 10 s more. `apply --force` and `start` wait those 10 s
before they order a production off two silent routers. Links to all the show's routers are opened only once the gateways are silent, since they would grow with the square of the routers.

**The log.** A router withholds at four fifths of its room. The rest is more than the 6,000 cuts that a schedule can hold, so acknowledged bookings fit. After it has dropped a row it withholds for as long as that command may be retried.

**What is left.** A hub that is cut off with a venue ([a limit](limits-with-proofs.md)). One that loses its last venue during the 10 s wait acknowledges for the rest of its own 10 s. A show with no two other routers can still be forced onto new ones.
Takes that were answered `unknown` go on filling the log's reserve, so after 10,000 of them a booking's row can be dropped.

**Tests.** `OldDisks.AHubThat*`, `OldDisks.AHubAcknowledgesWithout*`, `AsRunLog.NoTakeIsAcknowledgedWhile*`, `isolated_hub_with_no_venue_goes_on_acknowledging`.
