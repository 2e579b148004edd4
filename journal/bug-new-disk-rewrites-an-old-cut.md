# A new disk rewrote an old cut with today's sound

**Found by** the tests of storage and of the clients' record.

**How it showed.** A cut carried one commentary, and a reload later changed it. After one router got a new disk, the old row named either,
from one request to the next. After all three, it was wrong for good.

**Cause.** A router that joins logs the cut in force, however old, by the present show file. That row weighed as much as the true one, so
their hours' digests were equal, and nothing was copied.

**Fix.** Such a row is marked as rebuilt, and weighs 1, like a row that lacks a name. The true row then replaces it by the rule that
was there already. The mark is the `weight` that each day's file has always had, so the files and their checksums are unchanged.

Never rebuilding would also have mended it. But after a power cut on slow disks the schedule may have the only trace of a cut.

The day's file also ignored which of two `restart` notices was the surer. It now uses the same rule as the rest, `AsRun::outranks`.

**Tests.** `AsRunLog.NewDisksKeepTheSoundThatAnOldCutCarried`, `AsRunFolderTest.TheSurerOfTwoRestartNoticesIsKept`.

**Cost.** None known. Rows that an earlier release rewrote cannot be told from true ones.
