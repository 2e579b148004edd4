# `reset` failed if the next show had fewer routers

**Found by** the test of the fixes to a machine's own settings.

**How it showed.** It exited with 2, in a show of one folder.

**Cause.** It also looked at routers that only the last show had, whose bundles had been set aside.

**Fix.** It passes over a router that has no bundle, unless that is named.

**Test.** The case `reset_one_folder`, which failed without the fix.

**Cost.** None.
