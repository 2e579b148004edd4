# A start that waited refused the reload that cured it

**Found by** the storage test. A booked camera was renamed off air by a slip, so the start waited. The alarm said to put the file back, and every node refused that reload.

**Cause.** To undo a rename drops the slip's name. Only a router that was on air said whether a source was in use, and silence is no consent.

**Fix.** A router that is not on air answers from the schedule that it holds. That takes two routers, since an acknowledged command may be on only two disks.

**Wrong idea,** dropped on paper: take routers that answer, and are not on air, for consent. After a power cut, a node that starts late would then take a file that drops the camera on air.

**Test.** `Custody.RoutersThatWaitForAnOrderJudgeAReload*`.

**Cost.** None measured.

**Left.** A new number of layers, or an output that takes over another's address, is refused before any router is asked. No running node has been made to change an output's layers.
`LastGoodFile.KnownBugAStartThatWaits*` is expected to fail.
