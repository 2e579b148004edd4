# One bad file, or a low disk, stopped the rest

**Found by** the tests of stores and of seats.

**How it showed.** A wrong bit in a day's header, or a day that could not be read, stopped the log. One unreadable file of pages stopped all pages. Three routers on one low disk did not start.

**Cause.** An unknown format passed for a later release's. A pass over all files ended at the first error. The first store to open took all but 1 MiB for its journal.

**Fix.** An unknown format is damage. A day that stays unreadable for 10 s is put aside, and merged back when it can be read. Pages pass over such a file, and hold what others have of it. A store takes a quarter of a low disk.

**Test.** `day_with_a_damaged_header_is_never_mended`, `AsRunFolderTest.ADayThatCannotBeRead*`, `PagesOfAnOperator.AFileThatCannotBeRead*`, `routers_that_share_a_low_disk_do_not_start`. `LowDisk.*` asked for 3 of 5 MiB, which was the bug, and now asks that as much is left.

**Cost.** A store that opens with under 13 MiB free reserves less, so a very large snapshot may fail if the disk then fills.
