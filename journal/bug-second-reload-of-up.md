# A second reload of `up` was never answered

**Found by** the test of the operator's tools.

**How it showed.** `framelock reload` waited 60 s and exited with 2, while a router was restarting for an earlier reload.

**Cause.** `up` numbers each SIGHUP that it passes on, but that signal is not queued. The router kept only the earlier number.

**Fix.** `up` asks again when a node answers an earlier request than the last.

**Test.** `second_reload_of_up_is_never_answered`.

**Cost.** A node may read its files once more.
