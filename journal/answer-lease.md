# Only a lease gives the right to answer

**The problem.** A hub that was forced off, and was only cut off, went on answering. [Two earlier rounds](acks-that-can-be-kept.md) made it guess from its links whether it could have been replaced, and made the order sleep for 10 s.
The tests of hubs and of the load then found six more ways through those guesses, and three were known already. A link that is up says nothing of what the peer knows, only `ack` asked the guess, and nothing tied the order to it.

**How we knew.** No seeded search had ever forced a production off a hub that was alive. `framelock simulate forced-moves` does, and was written first. On 6.0.0's rules, 31 of its first 40 shows had replaced routers give a definite answer.

**The rule** is in [the manual](../docs/internals/answer-lease.md): voters grant one era for 2 s at a time, and an order is recorded only once they have shut the earlier eras out.

## Who votes

Only the first two rows were modelled. The rest were weighed by reasoning, and the third and fourth were built.

| option | |
| --- | --- |
| The catalogue's quorum. | The old hub often has two of its seats, and a forced order begins another catalogue. |
| Every desk, or one desk and most gateways. | Safe. But with the venues off, one dead desk of two would stop every answer, and 6.0.0 answers there. |
| That, or one desk and every router. | Built first. The test of the fix found two faults. A show in one hub could not be forced onto routers that were all new, through a desk elsewhere. And one lost hub of three stopped every answer while two of three venues were off. |
| **That, where a desk with no router beside it must grant too. Or over half the desks and routers, with one gateway.** | Chosen. Without the one gateway, the last hub of three could never take over. With two hubs and most venues off, a lost hub still stops the answers. |
| That, with every router but one. | A second hub with a single router could then not take a production over with two new ones. |

The order does not need a lease of its own. It needs the opposite: that the voters which have not promised could give none. That is one function, `Electorate::shuts_out`, and it stays right when a file removes voters.

## What the first design lacked

- **An abandoned order.** If a bid's votes lapse, the old era can win its lease back after the new one is on record. If they do not, an order that cannot win would ruin a hub that is well.
  So a promise is for good, and is asked for last: when enough voters are known to answer and the catalogue has its tickets. An order that dies in those 2 s must be given again.
- **A hung disk.** If a voter saved before each era's first grant, a desk's hung disk would stop a new production's answers. Only promises wait for the disk.
- **A desk that the forced file adds.** With the venue it would win, while the old hub still had all the desks that it knew. Voters remember the electorate of the last version that ran, so the version's format is unchanged.
- **Gating only orders off two silent routers.** A replaced hub can be ordered to take its production back, on its own three routers. So every ordered era needs the promise.
- **Two catalogues, one number.** We thought that two orders at once were too rare to matter. Seed 98 of the first 100 had it: the line was mended for a moment, the desk's order reached the old routers too,
  and each hub's catalogue called the same era. The voters took the two bids for one, and both hubs answered. A promise now names the catalogue.

- **An order that outlived its refusal.** Routers kept an order for 15 s after the desk's last repeat. The test of the fix had `apply --force` refused, and then mended the venue's line: the order went through by itself,
  and lost what the old hub had acknowledged since, in 4 of 4 runs. A bid now begins only within 1 s of a repeat, and the command waits for one that has begun. `OldDisks.AHubIsNotForcedOffByAnOrderThatHasLapsed`.
- **A voter that cannot save.** Its promise never came, and nothing said why. The alarm now names it. We kept the wait for its disk, since a restart would otherwise hand its vote back to the old hub.

## What was run

After the fix for two catalogues, seeds 1 to 1,000 of `forced-moves` passed, with 998 ordered eras and 81,181 definite answers. Before it, 99 of 100 did, and 400 of 400 of `changes`.
Both sweeps came before the last changes to the voters and to an order's life. After those, only the seeds in the test suite were run to the end. A mutant of the lease, of the promise and of its saving is each caught.

## What it cost

| | |
| --- | --- |
| Availability | Takes air but get `unknown` when a desk, most gateways and some router are all out of reach, after 2 s. One lost hub of three is spared that while any gateway is up. 6.0.0 waited 10 s, and answered while it heard any one gateway. |
| Orders | One is refused while a desk, most gateways and two of the show's routers are silent, until those are started or removed from the file. 6.0.0 gave it, and lost what the old hub then acknowledged. A voter whose disk is full counts as silent. An order from one hub of three needs every gateway. |
| Speed | A forced move no longer sleeps 10 s. It waits up to 2.1 s for the last grants. Each router sends each desk and gateway one quiet message about every 0.4 s, and gets one back. The cost in processor time was not measured. |
| Format | Two topics on the wire, and the record `show/votes` at each voter. A store that lacks it opens as before. |

Its limits are in the manual.
