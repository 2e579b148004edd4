# One reload could restart all three routers

**Found by** the operator's test. A new `stores`, or three new addresses, passed `check --from`. Under `up` the first lost the schedule and the log. The second froze
every output, since gateways and receivers took the addresses. After a power cut, routers that had refused the new `stores` started on it, empty.

**Cause.** Gateways and receivers had a rule that one runs on. Routers had none.

**Fix.** `check_reload` refuses a file for which two routers of a production must restart. A start after a crash gets the same verdict.

**Test.** `Verdict.OnlyOneOfAProductionsRoutersRestartsAtATime`, `LastGoodFile.StandsInAfterACrashForAChangeNotAllowedOnAirThatNobodyReloaded`.

**Cost.** A new `dscp` is no longer a reload. Routers take it if they are restarted in good order, one by one.
