# The upgrade changed a machine's binds, addresses and listeners

**Found by** the test of the fixes to a machine's own settings.

**How it showed.** Routers went back to their stale copies' ports, and nothing aired. A gateway forgot its edited addresses. Panels that were added later never listened.

**Cause.** The old note's binds are written path by path, and a copy's as a block, so an untouched copy passed for edited. The migration dropped the addresses, and kept an empty `swp08` as a setting.

**Fix.** Binds are compared in one form. Edited addresses are carried over, and an empty `swp08` is not.

**Test.** The cases `upgrade_brings_back_old_binds`, `upgrade_drops_edited_addresses` and `panels_never_listen_*`, which failed without the fix. They need the program of 4.0.0 in `RELEASE_b50d400b`, and are skipped without it.

**Cost.** None.
