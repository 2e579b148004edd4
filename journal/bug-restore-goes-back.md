# A restore put the backup's version in force everywhere

**Found by** the test of a chief engineer's work, in four ways.

**How it showed.** The routers and the desk lost their disks. The backups were restored, `start` was given, and the file applied again, as the manual said. Two buttons then cut each other's cameras,
an ended team's token cut the next team's match, a receiver had lost an NMOS connection, and a venue had stopped as removed.

**Cause.** `start` signed the desk's version, which was the backup's, and so put that in force at nodes that had lost nothing. `apply` then overwrote the folder's note of the newest version with it.

**Fix.** Every order, by `start`, `apply` or a router that has the key, builds on the later of the version at hand and the folder's. A note never goes back, and now has its stills.
If the later version's catalogue is on a lost hub, the order keeps the file at hand, with the later one's numbers and endings.
`start` refuses if a gateway or receiver has a later version still. It also works with no backup, so the manual has one way to restore. A plain `apply` is refused at a catalogue that runs behind the folder's note.

**Test.** `Succession.*`, `LiveApply.CarriesOnFromTheNewestVersionAfterEveryDiskIsLost`, and the mutants `an-order-builds-on-the-backup` and `a-hub-takes-back-its-old-numbers`.

**Cost.** `start` in a folder that is out of date needs the right folder, or `apply --force --start-catalogue`. The note is as large as the stills.
A note of 6.0.0 has no stills, so an order on it takes the backup's, until the next `apply`.
