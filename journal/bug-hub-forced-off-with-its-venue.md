# A hub that was forced off with its venue went on acknowledging

**Found by** an earlier round, which left it as a known issue.

**How it showed.** Its takes aired only there, and were lost when the hubs met.

**Cause.** It cannot tell that from the death of the other hub. We had taken this for a proof that nothing could be done, but the other side can tell.

**Fix.** The order is refused, since it cannot win [the voters' promise](answer-lease.md). The hub keeps its answers, and the production moves as usual when the hubs meet.

**Test.** `OldDisks.AHubThatIsCutOffWithItsVenueCannotBeForcedOffAndLosesNothing`.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
