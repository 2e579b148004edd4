# What the agreed show did to the known issues

`d0140889` listed 100 known issues, numbered here in its README's order. The design was expected to close 42 and narrow 12. This page was made by reading the README and the tests' names against
each issue. A name in lower case is a case in `tests/known_bugs`.

## Expected to close

| issues | now | test |
| --- | --- | --- |
| 1. A power cut needs three routers | Gone | `Starts.TwoRoutersStart*`, `TwoRouters.*` |
| 2, 4. An unreloaded edit holds up a start | Gone: a start after a crash applies nothing | `Folder.AppliesNothingAtAStartAfterACrash`, `slow_start_with_an_edit_and_a_dead_spare` |
| 7. A spare brings a rehearsal's pages and cuts | Gone for this release's stores. **Still listed** for the upgrade, as older stores have no show id | `SpareDisk.*`, `Catalogue.ARouterOnAnotherShowsDisk*` |
| 8. A rehearsal of the same name holds up a start | Gone, as names identify nothing. Two copied stores now always need an order, by design | `Folder.KnowsItsVersionAndItsCrashUnderAnyName*`, `Folder.HasAHomeForEachNodeOfEachShow` |
| 9. Another folder begins afresh | Gone: a show is founded once | `NewFolder.IsFounded*OnlyOnce`, `LiveApply.WaitsForAnOrder*` |
| 10, 11. A link that is pointed elsewhere | Gone | `Folder.StaysInTheStoreThatALinkLedTo*`, `files_follow_a_repointed_link` |
| 12. An earlier file wakes its schedule | Gone: a node starts on its version, and not on a file | `Folder.StartsOnItsLastVersion*` |
| 13. The show's own backup raises an alarm | Gone | `SpareDisk.ACopyFromBefore*`, `SpareDisk.SoIsOneFromBefore*` |
| 14. An unsaved reload is undone | Gone | `unsaved_reload_is_lost_behind_a_bad_edit`, `Catalogue.APowerCutAtAnyMoment*` |
| 16. `up` on a hung disk | Gone | `up_starts_no_added_node_on_a_hung_disk` |
| 18. A moved production starts afresh | Gone | `Moves.*`, `MovesOffAir.*` |
| 19. A new `stores` with the upgrade | **Still listed** for 1.0.0, which kept no copy of its file | None |
| 21. An old hub spoils the next start | Gone | `returning_hub_holds_up_a_cold_start` |
| 22, 46. A waiting start refuses its cure | Gone: the file is refused, and no start waits over one | `Eras.TheNextMatchsFile*`, `Levels.OneThatIsBrokenAway*` |
| 23. A needless order after an unlock | Gone | `Eras.NorDoesItAfterACrash*` |
| 24. Added again on a gone camera | Gone: it begins afresh | `Eras.AProductionThatIsAddedAgain*` |
| 28. The log gives 503 on two routers | Gone | `KeptLog.TwoRoutersVouchForAllOfItAfterAPowerCut` |
| 29. An export lacks a moved production's cuts | Gone | `Moves.LeaveTheLogOnTwo*`, `Moves.ByAnOrderLeaveTheLogInDoubt*` |
| 30. A trial's desk doubts the log | Gone | `AsRunDoubts.ADeskFromATrial*` |
| 31. The third router logs the old sound | Gone | `AsRunAtAReload.*` |
| 35, 36, 37, 39, 41. Dates and senders | Gone | See [commands-expire](commands-expire.md) |
| 43. A reload removes a booked output | Gone | `OutputRemoval.*` |
| 44, 45, 48, 49. Edits of sound levels | Gone: the state has each level's mark, and a renamed output or production is a new one | `Levels.*`, `Eras.AProductionThatIsAddedAgain*` |
| 47. Levels reordered with the upgrade | Gone: the founding is refused | `NewFolder.IsNotFoundedOnAFileThatTakes*` |
| 50. A take crosses a removal | Gone | `CameraRemoval.AndATake*`, `CameraRemoval.HoldsAt*` |
| 51, 52. A restart takes the wrong file | Gone | `Folder.StartsOnItsLastVersion*`, `Folder.KnowsItsVersionAndItsCrash*` |
| 53. A false refusal | Gone | `paused_node_keeps_a_false_refusal` |
| 54. A pair cannot end; a renamed gateway | The second is gone. The first is **still listed**: it needs a key for each node | `Folder.ARenamedNodeStaysItself*`, `VerdictOnTwins.KnownBugAPair*` |
| 56. A level or still flips | Gone | `sound_flaps_in_a_reload`, `TwinContent.AStillThatIsOnAirChanges*` |
| 65. A cue airs twice | Gone | `Table.*` |
| 90. A twin numbers its SDP files otherwise | Gone | `twins_name_their_sdp_files_differently` |

So 39 are gone, and 7, 19 and 54 are listed in a narrower form.

## Expected to narrow, of those about files, identity and seats

| issue | what is left | why |
| --- | --- | --- |
| 5. Disks put back | Two or three that are rolled back block for block | That is byte for byte an earlier power cut. Copies of the files are noticed |
| 6. A rehearsal on a copy | Only at the upgrade | Older stores have no show id |
| 15. A peer's bad disk keeps a router out | Only one on a new store | A new ticket must be on both peers' disks |
| 20. An old hub runs a second schedule | Only while it is cut off | It cannot know, and a hub that is cut off must go on cutting |
| 55. Unlike legs | Only if the gateways send two versions of a frame | [The options](bug-unlike-twin-legs.md) cost pictures |
