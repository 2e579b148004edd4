# A production that was added again put its log in doubt

**Found by** the test of the core, in [an earlier fix](bug-new-routers-vouch-for-a-log.md).

**How it showed.** With three spare routers off, a production was removed on air and added again on the same routers. Every export then gave 503, though its log was whole.

**Cause.** Any schedule that began from nothing counted as one on new stores, which may have run before on routers that are off.

**Fix.** It counts so only at a router whose disk never had that production. A doubt from its first start stays as it was.

**Test.** `PastProduction.ThatIsAddedAgainIsNotMissed*`.

**Cost.** If it ran on other routers in between, while its own were off, only a desk or those routers can say so.
