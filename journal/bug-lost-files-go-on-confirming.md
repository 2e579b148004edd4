# A file that had been deleted went on confirming saves

**Found by** the test of long running and upkeep.

**How it showed.** A clean-up job emptied each router's store in turn, 12 s apart. No router raised an alarm, and takes were still acknowledged. After an orderly stop there was no schedule, and the log had 0 of 9 cuts.
A recording that was moved away while it was written counted 754 frames as saved, of which about 165 were in a file.

**Cause.** A write to an open file succeeds after the file has lost its name, and so does its sync. Nothing compared the two again. Files that are written once and closed had the same fault more slowly: nobody looked at them before the next start.

**Fix.** One class, `KeptFile`, remembers a path's device, inode, size and time of writing, and brackets each of this process's own writes. Anything else that changes them has lost the file.

| file | when it is looked at | what follows a loss |
| --- | --- | --- |
| schedules, pages and a router's other records | at each write, after each commit, and each second | The save is not confirmed. The folder is locked again, whatever is at the path is set aside, and all is written from memory |
| the as-run log's days, open or closed | the same | A missing day is dropped, and a changed one checked whole. The router copies what it then lacks |
| incidents | the same | All are saved again |
| a desk's notes, a node's version and identity, copies of the tokens, a gateway's holders | each second | Saved again |
| a recording | at each write, and after each sync | The frames since the last sync count as lost. The next frame begins a new file, under `record_failing` for a minute |

**Options.**

| option | why not |
| --- | --- |
| Compare inodes only, as the finder proposed | `truncate`, and `cp` over the file, keep the inode |
| Look before and after each commit | Another program's write during the sync would pass for the commit's own. So the look is in the layer under SQLite, round each write |
| Count links with `fstat` | A file that is moved has one, and so does one that is deleted on NFS |
| Use the time of writing everywhere | On NFS it changes when a write reaches the server, so every save would look like a loss. It is used only on local file systems |
| Copy a deleted recording back from its descriptor | It may be tens of gigabytes, the live frames would wait, and it may have been deleted for room |
| Stop the router | Its memory is the best copy that there is |

**Wrong turns.** The first `RecordFolder` watched its files from the moment that it was made. A second process under the same name, waiting for the ports, would then have written its stale records over the running node's.
It now watches only once its node runs. It also leaves a sound version alone, since `join` may write one under a running node.

The first real run crashed at once. That was a header that had been edited during a build, and not the change.

**Cost.** Two `statx` calls for each write of SQLite or of a recorder, and one a second for each file. It was not timed. A `touch` of a store's files counts as a change, so the schedules are written again, under `store_corrupt`.
A store can no longer be emptied or restored under its running router.

**Left.** Another program's write of the same length, within a tick of the kernel's clock after this process's own, is not seen. Nor is one of the same length on a file system that is not local. Checksums find those later, unless the result is a whole older file.
If all three routers' logs are deleted at once, nothing has the rows, and searches say so.

**Tests.** `StoreTest.ConfirmsNoSaveToAFileThatIsLost`, `AsRunFolderTest.ClaimsNoRowsThatItsFilesHaveLost` and `Files.ThatAreLostWhile*` play each of the ways in `tests/support/lost_files.h`.
Also `StoreTest.IsWrittenAgain*`, `StoreTest.ThatAnotherRouterHasTakenOver*`, `RecordFolder.WritesAgainWhatIsLost`, `FactFile.ThatIsDeleted*` and `TokenKeeper.ACopyThatIsDeleted*`. The holders' file has none.
