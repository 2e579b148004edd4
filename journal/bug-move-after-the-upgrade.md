# A move just after the upgrade threw a schedule away

**Found by** the test of upgrades. A production waited for its third router, and a plain `apply` gave it three others. It aired its initial cameras, though two old routers ran and had everything.

**Cause.** A production with no era had no seats, so its routers were whichever the file named, and the catalogue took it for a first start on those.

**Fix.** The routers that the first version names count as seated. Its first era needs two of them, or an order, and the seats then move as in any move.

**Tests.** `FirstEra.OfAProductionThatIsMovedFirst*`.

**Cost.** In a new show too, a production of which two routers never came needs `apply --force` to move.
