# `apply` was refused after a host name had moved

**Found by** the test of the operator's tools.

**How it showed.** A desk's name moved, and the desk followed it. Every `apply` then said that it must be restarted to change its addresses.

**Cause.** The check of a reload gave the version in force the new addresses of its names. The list of restarts did not.

**Fix.** Both now use the same show, `Change::running`.

**Test.** `Change.RestartsNoNodeWhoseNameHasMoved`.

**Cost.** None.
