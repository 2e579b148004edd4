# A page that was on no disk was confirmed

**Found by.** [A reading of the code](one-way-to-save.md).

**How it showed.** A folder's sync failed, the undo failed too, and the save was tried again.

**Cause.** The retry found the new text in the file, and skipped the write.

**Fix.** A router remembers each file's last sound save, and writes again if it reads anything else. It syncs the folder once after a start. An edit of tokens syncs its folder first, and the retry of a record's removal no longer skips its sync. Those two have no test. The notes of a founding and the bundles are still skipped if they are there.

**Test.** `PowerCut.APageWhoseSaveAndUndoBothFailed*`.
