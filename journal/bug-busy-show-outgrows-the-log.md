# One full disk kept a busy show dark after a power cut

**Found by** the storage test. One router's disk was full, and bursts of 1,800 takes had made the snapshot large. After the second to fourth power cut the production stayed dark, until 1 MiB was freed.

**Cause.** The store's write-ahead log is laid out at 1 MiB, and SQLite starts it again only after a commit that passes 7/8 of that. A snapshot that did not fit in the rest failed to commit. That made no checkpoint, so every retry failed at the same place.

Mending only that was not enough: the third power cut was still dark. This system's SQLite fills freed pages with zeros. So a new snapshot also wrote the old one and its ticks to the log, about twice its own size.

**Fix.** `StoreFile::begin` makes a checkpoint before the first save, and after any save that failed. The store turns `secure_delete` off. The manual said that the log was 4 MiB, and now says 1 MiB.

**Test.** `FullDisk.ASnapshotThatOutgrows*` and `FullDisk.WhatASnapshotReplaces*`. On a full ext4 disk, three runs of four power cuts each came back on air.

**Cost.** One checkpoint at the first save after a crash. On air, a snapshot that does not fit still fails once, and raises `store_failing` until the retry 200 ms later. Replaced records stay in the file's free pages until those are used again.

**Since then.** [A save of over 1 MiB](bug-large-save-on-a-full-disk.md) needs no free space either.
