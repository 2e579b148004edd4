# A lower rate with a longer delay made cuts again

**Found by** the test of records in changes of the show.

**How it showed.** `apply --restart` lowered `fps` and raised `delay_ms` amid quick takes. Cuts that had aired were made and logged a second time.

**Cause.** The start took every cut after its clock's first tick for one to come, and the longer delay put that tick among those already committed. At the lower rate those cuts pushed each other into the new generation.

**Fix.** Cuts up to the last committed tick are past too, which is as far as the log has numbered them.
That alone left 2 takes of 200 twice, since the last ticks had aired and were not saved. So a start at a new rate also goes past any cut whose frame has been captured.

**Tests.** `Retiming.MakesNoCommittedCutAgain`, `new_rate_with_a_longer_delay_repeats_cuts`.

**Cost.** If a cut falls within one delay before a start at a new rate, pictures return up to that delay later. A booking there counts as one that fell due off air.
