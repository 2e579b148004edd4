# A start took a file that a reload refuses

**Found by** the operator's tests, and in part known. After a power cut every node came back on a refused file that dropped the on-air camera. So did a gateway
that started cut off. A node that was restarted by hand ran at odds with its peers. A production that had left the file ran for 2 s, and logged a cut that never aired.

**Cause.** A start had rules of its own, and took silence for consent. To ask the routers, a node ran the whole old file.

**Fix.** A start gets a reload's verdict. A `Scout`, which has links and no role, asks the routers. [last-good-file.md](last-good-file.md) has the rule.

**Test.** `LastGoodFile.*`, `CameraRemoval.SilenceIsNoConsent`, and the power cut in `tests/node/changes.test.js`.

**Cost.** A start of the whole show on such a file waits 2 s for routers that are not there. A change made during a power cut needs an orderly stop and start.

**Left.** A node that is stopped in good order, and then hears no router, has the same notes, file and silence as the first node of a whole show that was stopped to make that change.
That one must take the file, so both do. `LastGoodFile.KnownBugStandsIn*` is expected to fail.
