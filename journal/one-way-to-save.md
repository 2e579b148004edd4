# One way to save a file

**The problem.** A reading of the source found that `sync_folder` threw away what `fsync` returned, while `sync_directory`, its copy, checked it. So tokens, pages, bundles and NMOS connections could be
confirmed with their rename on no disk. The same reading counted six ways to save off-thread.

**The sync.** One function is left, and it throws. Three errors are not failures of the disk, and pass:

| error | why it passes |
| --- | --- |
| `EINVAL` | The file system has no sync for folders. To refuse would stop every save there. |
| `EACCES` | A folder above, such as a home folder of mode 711, cannot be opened. This user did not make it. |
| `ENOENT` | Nothing was ever saved there. |

My first version only threw. That was not enough: the rename had happened, and three callers skip a write when the file already has the text (`save_note`, the numbers of destinations, `PageSync::keep`).
Their retry would have confirmed the save. So a failed sync puts the old text back. If the disk refuses that too, the new text stays and the save has still failed, and such a retry can pass.
`RENAME_EXCHANGE` would undo it with no write, but leaves the old secret under a temporary name after a power cut, and not every file system has it.

**The savers.**

| was | now |
| --- | --- |
| `TokenKeeper`'s second thread, with its own count for a hung disk | `PatientSaver`, given each change on the control thread's slow beat. Not by the reader's thread, which a hung secrets folder would stop |
| `Holders`' thread, which never tried again | `PatientSaver` |
| `SdpFile`, a promise and a thread for each worker | `PatientSaver`. A hung write now raises `rtp_out_setup` after 5 s, as other saves do, where it took 2 s |
| `PageKeeper` | Unchanged. It is a server that reads, merges and answers after the write, and its askers repeat. A saver that tries again later has nobody to answer |

**Test.** `PowerCut.ASaveWhoseFolderCannotBeSynced*`. The tests of hung disks (`TokenKeeper.*`, `LiveDestinations.NoPictureWaitsForAnSdpFile`) are unchanged.
