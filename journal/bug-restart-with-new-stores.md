# `apply --restart` with new `stores` still emptied every router

**Found by** the test of the fixes to a machine's own settings.

**How it showed.** In one folder, or with every copy edited, all three routers restarted on empty stores. The order lost a cut, a booking and a lock.

**Cause.** The guard went by a flag of `--restart`. Another fix had just stopped setting that flag, and each had passed alone.

**Fix.** The guard looks at the version itself. No router takes an empty store from one that moves the stores of several.

**Test.** The case `restart_with_new_stores_empties_every_router`, which failed without the fix.

**Cost.** None.
