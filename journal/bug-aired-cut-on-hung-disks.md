# A change that aired left no row

**Found by** the independent check, and shown again by the storage test.

## An output that was never cut

**How it showed.** Its routers were restarted in turn on a file with another `initial` sound, and no `show_file` notice was written.

**Cause.** A replica compares the air with the output's last row, and there was none.

**Fix.** For an output with no row, a replica saves what it first saw, and compares with that. A new show's log still has only its cuts.

**Test.** `AsRunLog.AnOutputThatWasNeverCutGetsANoticeOfARestartOnAnotherSound`. It costs one small save at a start.

## A cut while all three disks hang: still open

A take or fallback airs, is never acknowledged, and the power fails. The log then lacks it, and the `restart` notice marks the time as unsure.

The routers cannot mend this. After the power cut they have only what their disks took, and the disks took nothing since before the cut. So either
the picture waits for a disk, which stops the show when disks hang, or other machines keep a second log, which the same power cut may take too.

The window is now one sync from the commit of the cut's frame, where it was up to 2 s.
`AsRunLog.KnownBugACutThatAirsWhileAllDisksHangOutlastsAPowerCut` shows what is left.
