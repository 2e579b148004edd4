# A renamed gateway came back as another venue

**Found by** the operator's test. `arena` became `lyon`, and its service kept its name. A later venue was called `arena`. After a crash Lyon's gateway started
as that one, and exited for want of its bundle.

**Cause.** The name that a node is started under outranked the id that it last ran with.

**Fix.** The saved id wins if the machine has that node's bundle, and not the named one's. The id alone will not do: in one folder, the new `arena` would read the same note.

**Test.** `LastGoodFile.ARenamedNodeStaysItselfWhenAnotherGetsItsOldName`.

**Cost.** None. On a machine that has both bundles, the name still decides.
Two starts there have the same command, notes and bundles: Lyon's old service, and the new `arena` under `framelock up`. To let the id win after a crash was weighed.
It would start Lyon twice, and `arena` never, when `up` comes back from a power cut. `LastGoodFile.KnownBugARenamedNode*` is expected to fail.
