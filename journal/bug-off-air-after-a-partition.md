# An output read OFF AIR just after a partition

**Found by** the test of the core. Desks that had been cut off for 17 s called an on-air output absent for up to 0.85 s.

**Cause.** A silent receiver counted as down once any router of its hub answered. After a partition each link is made again by itself, and the routers' often came first.

**Fix.** A router that answers after a silence says nothing against the receiver for 2 s.

**Test.** `AirFromAfar.AReceiverMayAnswerLaterThanItsRoutersAfterAPartition`.

**Cost.** A receiver that died in a partition reads NO REPORT for 2 s more.
