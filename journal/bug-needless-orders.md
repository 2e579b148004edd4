# Two starts that wait for an order for nothing

**Found by** reading the tests and the code. Both are open. Neither loses anything, and `framelock start` ends both.

**A crash just after an unlock.** The answer waits for two disks, so the third may still have the lock. If the next show file renames the production, that router reports a lock that would be lost.
Each judges the removed production by its own disk, and a report does not say how far that had come. To let two outvote it was not built: a real lock, on one sound disk beside an empty one, looks the same.
`LateUnlock.KnownBug*` shows it.

**A backup beside new stores.** Releases up to 2.0.0 left no note of where their stores were. So a router on an empty store looks in the folders beside its own, in case its hub or itself has been renamed.
A copy that was made there as a backup has the same bytes as a store that was left there, and any folder's name may have been a router's. Keep backups elsewhere.
`Backup.KnownBug*` shows it.
