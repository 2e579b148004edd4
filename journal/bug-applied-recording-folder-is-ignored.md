# `apply` could no longer move a recording

**Found by** the case `hung_recording_disk_keeps_new_sidecars_from_starting`, when two fixes first ran together. Each had passed alone.

**How it showed.** A file that moved a recording off a hung disk was applied, and the recorder started on the hung disk again.

**Cause.** The fix that let a machine have its own recording folder made every folder the machine's own. A stale copy then outranked each version.

**Fix.** A feed's files follow the versions while the machine uses what the last version said. One that differs is the machine's own, and stays. Stores, secrets and binds never follow.

**Tests.** That case, which failed without the fix, and `own_recording_folder_is_ignored`.

**Cost.** None.

**Wrong guess.** That the last version, kept in memory, could tell whether a folder followed. The test of that fix brought old folders and passphrases back by `join`, by the upgrade, by a refreshed copy, and by removing and adding a recorder.
The node's note now says which follow, until the copy's own is edited. The case is `old_recording_folder_comes_back`.
