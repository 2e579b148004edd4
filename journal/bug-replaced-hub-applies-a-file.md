# A replaced hub applies a file, which is then dropped

**Found by** the test of the lease. 6.0.0 has it too. It is only partly mended.

**How it showed.** The production and the catalogue were forced off a hub that was only cut off. `apply` there said "Applied as version 2". A production that the file added acknowledged takes. All went when the hubs met.

**Cause.** The catalogue has no [lease](answer-lease.md), and its order needs no promise. A first start needs none either, and a gateway granted a production that its own later version lacked.

**Fix.** A voter no longer grants such a production. The file is still answered "Applied", and its production still acknowledges if most gateways are cut off with it.

**What is left to try.** A lease for the catalogue has not been built. It cannot simply be a production's: the way out of a lost lease is a file that removes the silent voters, so the catalogue must take that file without one.
It would have to count the voters of the file that it is given, and its order would need a bid, in every recovery from lost disks too.

**Test.** `OldDisks.AHubThatWasForcedOffAcknowledgesNothingForAProductionThatOnlyItHasAdded`, and `OldDisks.KnownBugAHubThatWasForcedOffAppliesNoFile` for the rest.

**Cost.** A production that a file removes stops answering as soon as most of its voters have that file.
