# An older folder's bundles put a stolen key back

**Found by** the test of the operator's tools. After `secrets --new-key`, a second engineer ran `secrets --replace` in an older copy of the folder. Every reload exited 0, with no alarm.
The replaced key then applied files again, and the new one was refused.

**Cause.** Bundles put their secrets in order, but not the show's keys. A node took whichever key its bundle named.

**Fix.** `--new-key` dates the key, always later than the one that it replaces, and bundles carry that date. A node notes its newest key in its home.
A reload refuses a bundle with another key that is no newer. A start must take the bundle's secret, but keeps the newer key. Both raise `bundle_refused`.
A count of keys was weighed first, but two folders could each draw the second key, and neither would then be the newer.

**Tests.** `replaced_key_comes_back` and `Folder.NeverStartsOnAKeyThatHasBeenReplaced`.

**Cost.** After `--new-key`, the key and the bundles have a line that 6.0.0 cannot read. Keys that 6.0.0 drew have no date, so a node takes no second one of those.
A node that has lost its home knows only its bundle.
