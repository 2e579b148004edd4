# Only a lease gives the right to answer

**The problem.** A hub that was forced off, and was only cut off, went on answering. [Two earlier rounds](acks-that-can-be-kept.md) made it guess from its links whether it could have been replaced, and made the order sleep for 10 s.
The tests of hubs and of the load then found six more ways through those guesses, and three were known already. A link that is up says nothing of what the peer knows, only `ack` asked the guess, and nothing tied the order to it.

**How we knew.** No seeded search had ever forced a production off a hub that was alive. `framelock simulate forced-moves` does, and was written first. On 6.0.0's rules, 31 of its first 40 shows had replaced routers give a definite answer.

**The rule** is in [the manual](../docs/internals/answer-lease.md): voters grant one era for 2 s at a time, and an order is recorded only once they have shut the earlier eras out.

## Who votes

Only the first two rows were modelled. The rest were weighed by reasoning, and the chosen one was built.

| option | |
| --- | --- |
| The catalogue's quorum. | The old hub often has two of its seats, and a forced order begins another catalogue. |
| Every desk, or one desk and most gateways. | Safe. But with the venues off, one dead desk of two would stop every answer, and 6.0.0 answers there. |
| **That, or one desk and every router.** | Chosen. It costs one thing: a show in one hub, forced onto routers that are all new, needs every desk or the old ones removed. |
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

## What it cost

| | |
| --- | --- |
| Availability | Takes air but get `unknown` when a desk, most gateways and some router are all out of reach, after 2 s. 6.0.0 waited 10 s, and answered while it heard any one gateway. |
| Orders | One is refused while a desk, most gateways and two of the show's routers are silent, until those are started or removed from the file. 6.0.0 gave it, and lost what the old hub then acknowledged. |
| Speed | A forced move no longer sleeps 10 s. It waits up to 2.1 s for the last grants. Each router sends each desk and gateway one quiet message about every 0.4 s, and gets one back. The cost in processor time was not measured. |
| Format | Two topics on the wire, and the record `show/votes` at each voter. A store that lacks it opens as before. |

Its limits are in the manual.
