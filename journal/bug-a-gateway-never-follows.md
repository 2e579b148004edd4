# A gateway never followed to a file with none of its productions

**Found by** the test of the store fixes. A gateway that was switched off at the wall stayed on yesterday's file, though all three routers ran today's.
At a reload, a gateway took a file that ended its production although the routers refused it.

**Cause.** `RoutersInquiry` asked only the routers of productions that were in both files. With none, it asked nobody.

**Fix.** It then asks the routers of the productions that end, if two of them stay in the show.

**Test.** `CameraRemoval.RoutersAreAskedAboutAFileThatEndsEveryProduction`.

**Cost.** Such a start may wait 2 s for the routers. For routers that are all replaced, see [bug-crashed-gateway-after-a-move.md](bug-crashed-gateway-after-a-move.md).

A venue that was in no production had nobody to ask either, as the test of the stores found. It now asks the routers of those that the new file gives it:
`CameraRemoval.AnIdleVenue*`.
