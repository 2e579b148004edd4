# Full routers passed for full paths

**Found by** runs of `every-camera` and `768-flows` with shedding switched off, in which gateways left paths out.

**Cause.** A router reported on an interval 0.4 s after it was sent, whether or not its workers had read that far. What still lay in its sockets counted as lost.

**Fix.** The report waits as long as the slowest worker lags, as it already did for a very long route. Packets that overflow a socket still count as lost.

**Test.** `FullRouters.AreNotTakenForFullPaths`. Without the fix, that scene had `congested` raised for 3 s of 6. The live runs were not repeated with shedding off.
