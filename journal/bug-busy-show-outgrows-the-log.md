# One full disk kept a busy show dark after a power cut

**Found by** the storage test. One router's disk was full, and 1,800 takes had made the snapshot large. After the second to fourth power cut the production stayed dark, until 1 MiB was freed.

**Cause.** The store's write-ahead log is laid out at 1 MiB, and SQLite starts it again only after a commit that passes 7/8 of that. A snapshot that did not fit in the rest failed to commit. That made no checkpoint, so every retry failed at the same place.

**Fix.** `StoreFile::begin` makes a checkpoint before the first save, and after any save that failed. The save then has the whole log. The manual said that the log was 4 MiB, and now says 1 MiB.

**Test.** `StoreTest.ASnapshotThatOutgrowsTheRestOfTheLogIsSavedOnAFullDisk`. A limit on file sizes stands for the full disk.

**Cost.** One checkpoint at the first save after a crash. On air, a snapshot that does not fit still fails once, and raises `store_failing` until the retry 200 ms later. A save of over 1 MiB still needs free space.
