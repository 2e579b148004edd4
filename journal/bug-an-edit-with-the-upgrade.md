# An edit that came with the upgrade dropped the schedule

**Found by** the storage test. A show ran on a release, and first started on store format 4 with its production renamed. Its cuts, bookings and locks went with no word.
A new hub name or `stores` did the same. A rate at which an earlier show had run woke that show's schedule. New layers and routers are judged from the schedules themselves, which the migration keeps.

**Cause.** A router judges a file by its list of the last file's productions, and by its machine's notes of stores. No release wrote either. The migration also preferred the schedule at the file's rate.

**Fix.** The migration writes that list, with every schedule that it can give to no production. It takes the schedule that ran last, at whatever rate.
A router on a new store looks for stores of an older format, under `stores`, under the default, and [where its last good files have them](bug-other-stores-at-the-upgrade.md).

The same mistake was there without an upgrade. A second new name passed for the order that the first was owed. A production that got a new name and other routers at once started afresh.

**Tests.** `Upgrade.*`, `Custody.ASecondNewName*` and `EarlierRouters.TellOfALock*`.

**Cost.** A production that is added with the upgrade needs an order if an old one has left work in the store. So does a first start beside another show's store of an older format.

**Left.** A name that is changed with the upgrade to one
that the store also has: that store is the same as if the two had run side by side.
