# Backup does not start at other addresses

Found by the test of upkeep. Empty routers fetched a backup's version, and restarted on its lost addresses.

**Cause.** A node that had never read its copy took the copy's addresses for stale.

**Fix.** `has_show_moved` keeps them if the copy is of the file in force and moves the catalogue, or if only the copy's address is on this machine.

**Test.** `tests/known_bugs/cases/backup_does_not_start_at_other_addresses.py`.

**Cost.** None was measured.
