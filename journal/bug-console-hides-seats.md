# Nothing showed that a move was still under way

**Found by** the trial of the console in a browser.

**How it showed.** The page said "all 12 have it" before any seat had moved, and an engineer could switch the old routers off.

**Cause.** Only a metric had the seats, and nothing had the wanted ones.

**Fix.** A desk reports both. The engineer's page lists them, and `framelock status` prints those that differ. A router counts as seated while any desk says so.

**Test.** `tests/node/console-seats.test.js`

**Cost.** Nothing that was measured.
