# A late save replaced a newer one

**Found by** the console test. A save was held up on its way, another tab saved, and the first then replaced it. Both said that they were saved.

**Cause.** The tab checked that the page was unchanged, and the desk then wrote whatever came. A desk also dated an edit from when it wrote, so one that was
held up after its reading won too.

**Fix.** An answer has a `version`, which is a digest of the operator's pages. An edit that gives it is refused with 409 if they have changed, and the editor
then reads and checks again. A desk dates an edit from its reading, and answers 409 if the routers show that a newer one stands. An answer that comes after
the editor was closed no longer changes the tiles, and a failure then goes to the amber bar.

**Tests.** `AreNotReplacedBy*` in `tests/access/pages_test.cpp`, and "a save that is held up" in `tests/node/console-choices.test.js`.

**Cost.** None on disk or on the wire.

**Left.** Two different desks that both read before either writes can both say saved, and the one that read later stands. To refuse it, routers would have
to agree on one order, which two of six cannot.
