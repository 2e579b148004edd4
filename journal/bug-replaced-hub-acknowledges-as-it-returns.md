# A replaced hub acknowledged as it came back

**Found by** the test of hubs.

**How it showed.** With sites 80 ms apart, the old routers acknowledged for about 0.1 s when their line was mended. 7 to 18 of about 55 bookings were lost.

**Cause.** A link that was up counted as being in touch. The news of the later era came a round trip afterwards.

**Fix.** Only [a voter's grant](answer-lease.md) counts, and it names the era.

**Test.** `ForcedMoveStorms`, whose line is mended for moments and at the end.

**Cost.** That of [the lease](answer-lease.md#what-it-cost).
