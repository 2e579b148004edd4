# The last good file could not start a node

**Found by** the operator's tests. A slip in `secrets` was reloaded and saved as good, and a node that then crashed stayed down. So did any node once a host name had gained a second
address. And a slip in the show file kept `token withdraw` from running.

**Cause.** The bundle was no part of the verdict. The copy's host names were looked up afresh. The command read only the file.

**Fix.** A new `secrets` must have the node's bundle, at a reload, at a start and in `check --from`. The copy is read with the addresses that it ran with. `token withdraw` and
`token list` fall back on the newest copy of that machine.

**Test.** `LastGoodFile.IsNeverOneWhoseSecretsAreNotThere`, `.KeepsItsHostsWhenANameGainsASecondAddress` and `.CanBeFoundWithoutANodesName`.

**Cost.** None.
