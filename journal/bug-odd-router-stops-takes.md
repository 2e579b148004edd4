# One router on another delay stopped every take

**Found by** the operator's test. One router missed a `delay_change` from 200 to 1,000 ms, and every take was `unknown` for as long as it ran. At 400 ms takes were slow.

**Cause.** That router's ticks close sooner, so it gives up on its peers' slots before they have closed them. An owner offered a batch only in a slot of which nobody
had said anything, so both sound routers closed every slot empty. A clock that is ahead, or a longer `slack_ms`, did the same.

**Fix.** An owner offers a batch while it has promised nothing, and one peer that can vote has said nothing. Only the choice of when to offer has changed, and no rule of voting.
A slot on which the only voting peer has given up is still closed empty, since that needs no ballot.

Putting the delay into reports, and dropping those that differ, was not built. It would miss clocks, and would cost a vote during every change of delay.

**Tests.** `schedule_sim odd` gives one router an error of 1 ms to 3 s, and requires every command to be decided in the next tick. The mutant `one-give-up-closes-a-slot` is the old
rule. `OddRouter.ThatMissesAChangeOfDelayCostsNoTakeAndNoFrame` plays whole shows.

**Cost.** A batch that one peer has refused takes one more delay to be decided than the empty slot did. The lead already allows for that.
