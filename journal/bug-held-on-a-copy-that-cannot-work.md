# A crashed node was held on a copy that could not work

**Found by** the test of the store fixes. After a power cut the stores were moved, and `stores` was changed. The routers stayed on their last good file, began blank at the
old path, and lost what they then acknowledged at the next restart. If the old disk was dead they exited at every start. A hub whose host name had a new address stayed dark.

**Cause.** [An earlier fix](bug-a-start-takes-a-refused-file.md) held every crashed node on its copy, without asking whether the copy could still work.

**Fix.** A crash counts as an orderly stop if the file's text is unchanged, or if it gives the router another store and the old one is gone, unwritable or copied exactly.
A desk, or a node with NMOS connections, goes by the routers on its machine. Routers that are on air on the copy still hold a node there. A copy of a store that
lacks the last saves is no consent, since starting on it would lose them.

**Test.** `LastGoodFile.GivesWayAfterACrash*`.

**Cost.** Such a start takes the file's other changes too. It compares the two stores once.
