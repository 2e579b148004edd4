# A start that waited refused the reload that cured it

**Found by** the storage test. A booked camera was renamed off air by a slip, so the start waited. The alarm said to put the file back, and every node refused that reload.

**Cause.** To undo a rename drops the slip's name. Only a router that was on air said whether a source was in use, and silence is no consent.

**Fix.** A router that is not on air answers from the schedule that it holds. That takes two routers, since an acknowledged command may be on only two disks.

**Wrong idea,** dropped on paper: take routers that answer, and are not on air, for consent. After a power cut, a node that starts late would then take a file that drops the camera on air.

**Test.** `Custody.RoutersThatWaitForAnOrderJudgeAReload*`.

**Cost.** None measured.

**Left.** A new number of layers, or an output that takes over another's address, is refused before any router is asked. No running node has been made to change an output's layers.
`LastGoodFile.KnownBugAStartThatWaits*` is expected to fail.

## The fix split the nodes between two files

**Found by** the tests of the core and of sound, each after a power cut. An edit was on disk but not reloaded. Two routers came back and kept the last good file, and the third, which came later, took the edit.
A take of the dropped camera then had one replica. And with only two routers back, the desk took a reload that both refused.

**Cause.** The word of routers that were off air counted at a start too, though they had refused that file for want of an answer. And a desk heard two routers where each router heard one.

**Fix.** That word counts only for a reload, and only while all three routers run.

**Tests.** `Custody.RoutersThatAreOffAirConsentToNoEdit*` and `Custody.ADeskTakesNoEditOffAir*`.

**Cost.** None measured. A start that waits for an order has all three routers.
