# A new store's folder could be lost with the power

**Found by** the first test that drops unsynced writes of real files. Until then a test's power cut only killed a process, which loses no write.
After the first confirmed save, a cut left no store, no as-run log and no private file.

**Cause.** Each file and its own folder were synced, but not the name of a new folder in its parent, such as `r1` in `stores/london`. POSIX does not
keep that name unless the parent is synced. The loss was seen on the model, and was not tried on a real file system, which may keep more than POSIX asks.

**Fix.** Before a new file's first save is confirmed, every folder above it on that disk is synced. Syncing at each `mkdir` was not built: several parts
of a node make those folders, and a crash could come between the two calls.

**Test.** `PowerCut.*` in `tests/store`. `VolatileDisk` takes the place of `fsync`. It cuts the power before each sync and after each confirmation, and keeps
none, half, most or all of the unsynced sectors and names. What is left must open as the last confirmed save or the next. All three failed before the fix, and each of these is caught:

| taken out of the product | fails |
| --- | --- |
| the sync of each commit (`synchronous = NORMAL`) | the schedule and the as-run log |
| SQLite's log (`journal_mode = MEMORY`), so that a save can tear | the schedule and the as-run log |
| a private file's sync | the private file |
| its folder's sync after the rename | the private file |

It does not cover `incidents.db` or a migration, which `Migration.MayBeCutShortAtAnyWrite` tears but never drops.

**Cost.** One more sync for each folder above a file, when that file is first made.
