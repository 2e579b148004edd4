# A breakaway moved to another sound level at a restart

**Found by** the operator's test. Level 1 was broken away, and then taken out of the file while the show was stopped. Its sound came back on the level that was left.

**Cause.** The schedule knows a level by its place. Only a reload checked that levels kept their places.

**Fix.** Each router's disk keeps the levels of its last show file, by their settings and addresses. A router that starts with them removed or reordered, under a breakaway,
marks the production. Two marks make a cold start wait for an order, which ends the production's breakaways. A start with the levels put back removes the marks.

| also thought of | why not |
| --- | --- |
| Carry each breakaway to its level's new place | A level has no name, so that would be a guess. Routers that guessed from different files would differ. |
| Refuse the file | Levels could then never be removed. |

**Tests.** `Breakaway.*`.

**Cost.** One small record in each store, and a new value of the custody. The order ends breakaways on the production's other outputs too.

## One router at a time

Only a cold start read the marks, so routers that took such a file in turn were not stopped. Now a marked router does not rejoin while the breakaway stands, unless it is ordered to.
The first one waits already, since it would air the wrong sound as a replica. The production has two routers meanwhile.

**Tests.** `Breakaway.StaysOffTheOtherLevel*` and `Breakaway.KeepsOutARouter*`.

## A router that missed an allowed edit

**Found by** the test of the core. While a router was down, a reload gave a level another `initial`, and added one with the old. The router came back on its peers' file and stayed out, so one more death stopped the show.

**Cause.** Settings that turned up in another place counted as a move, even where the addresses showed that there was none.

**Tried.** In `a7304eeb` a level that kept its address counted as having stayed. The next test swapped two levels off air, with one address kept in its place, and the breakaway aired on the wrong level with no order. So it was taken out.

**Left.** `Breakaway*.KnownBug*` show it, and `BreakawayWithAddresses.IsMoved*` guard against that try. The rule stays, since without it the wrong sound aired with no alarm.

## A reload that reordered and edited

**Found by** the same test. A reload swapped two levels and gave both new addresses, or edited them too. It was taken, and the breakaway aired on the wrong level.

**Cause.** A level was known by its address if the old file gave it one, even where the new file kept none of them.

**Fix.** A level that keeps no address is treated as [one that never had any](bug-reload-spoils-a-booking.md). Its settings may change only in a reload that changes no other such level, and adds none.

**Tests.** `Verdict.SoundLevelsDoNotSwapAsBothGetNewAddresses` and `Verdict.ASoundLevelThatIsEdited*`.

**Cost.** To give two levels both new settings and new addresses takes two reloads.

**Limits.** A level that keeps its address is the same level, whatever its settings become, and its breakaway stays on that address. Levels whose settings are all alike are told apart only by their places.

## An ended breakaway, and the upgrade

**Found by** the storage test. A breakaway was ended first, as the manual says, and the start still waited for an order. That order then ended another output's breakaway.
And a level that was removed in the upgrade's own stop moved its breakaway with no order.

**Cause.** The check read every stored cut, and only a later command clears away those that have aired. No release kept the levels, so the first start had nothing to compare with.

**Fix.** Only the cut in force and later ones count. That goes by the host's clock, since a quiet schedule's last saved tick is before its last cut.
A disk with no record takes the levels from the router's last good show file.

The schedule's own count of levels would not do. It never falls, so a plain upgrade could have needed an order.

**Tests.** `Breakaway.ThatHasEnded*`, `Breakaway.ThatIsBookedToEnd*`, `Breakaway.OnADiskThatKeptNoLevels*` and `LastGoodFile.IsKnownToTheNextStart*`.

**Cost.** None measured. A router that has no last good file at the upgrade still has nothing to compare with.

## A start that lacked the output

**Found by** the operator's test. One edit off air swapped two levels and renamed their locked output without `id`. The start waited over the lock. Once `id` was given, the show began with no order, and the breakaway aired on the other level.

**Cause.** The start that only waited had dropped the record of the output's levels, since its file lacked that output.

**Fix.** A start keeps the record of outputs that its file lacks. The next reload drops them. The record's layout is the same.

**Test.** `Breakaway.WaitsForAnOrderThoughAStartInBetween*`. **Cost.** None measured.

**Left.** With the production renamed and then put back, the breakaway still moves, as one run with this fix showed. The start does wait, but for the name, and that order keeps breakaways.
A schedule has one custody, which cannot say both that it was removed and that its levels moved. A value for both would change the store's format, and was not tried. `Breakaway.KnownBugIsMarked*` shows it.

## A reload while that start waits

**Found by** the operator's test. After the same edit, the start that waited was reloaded with no change. It was stopped, given `id` and started, and the breakaway aired on the mix's address with no order or alarm.
That showed in 3 runs of 3, and not in the one with no reload.

**Cause.** Only a start keeps the record of outputs that its file lacks. A reload drops it, though the schedule that waits still has the output.

**No mend was tried.** `Breakaway.KnownBugWaitsForAnOrder*` shows it.

## Three that stay open

**Found by** the operator's test. Each showed in 4 runs of 4, and its control passed. No new mend was tried for any of them.

**The upgrade, with a renamed file.** In the stop for the upgrade from `d6471da`, two levels were swapped and the file got a new name. The breakaway aired on the other level, with no order or alarm.
An older store has no record of the levels, and the last good file is kept by the show file's path, so the router had nothing to compare with.
A mend would have to pick that file from the copies of other shows and rehearsals in the same folder. A wrong pick could miss the move, or ask for an order that ends breakaways needlessly.
`LastShow.KnownBug*` shows that the file is not found.

**A power cut before the reload of an allowed edit.** One level got new settings, and one with its old settings was added. `check --from` allowed that, and the power failed before the reload.
The start waited for an order, which ended a breakaway on a level that nobody had touched. The cause is that of [a router that missed an allowed edit](#a-router-that-missed-an-allowed-edit), at all three routers.
The mend that was tried there aired the wrong sound. `BreakawayWithAddresses.KnownBugNeedsNoOrder*` shows it.

**Levels that a reload puts back.** A start waited over a removed level, and the alarm said to put it back. The reload that did so was taken, and the start still waited. A restart ends the wait, and keeps the breakaway.
Marks are set and cleared only at a start. Clearing the disk's mark at a reload would not be enough: a member reads it once, when it is made, and its offer is fixed for the roster.
A mend would so change what a member offers to a cold start while it runs. `Breakaway.KnownBugNeedsNoOrder*` shows the wait, and the restart that ends it.
