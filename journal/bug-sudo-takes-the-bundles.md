# Bundles that root wrote could not be read by their nodes

**Found by** reading the code, in the operator's test. `sudo framelock secrets --replace` left files of mode 600 that belonged to root.

**Cause.** Only `tokens.json` was given back to its owner.

**Fix.** Every file and folder that root writes among the secrets goes to whoever owns that place, before it takes the old file's name.

**Test.** `Secrets.WrittenByRootStillBelongToTheNodesUser`.

**Cost.** None.

The operator's second test then showed it on a running show. It also found that `framelock up` ended the whole show at a reload if
a folder of bundles could not be read, since that error was not of the kind that it catches. `load_bundle` now gives an `InputError`
for it (`Secrets.AFolderThatCannotBeReadIsARefusalAndNoCrash`).
