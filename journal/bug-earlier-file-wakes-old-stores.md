# An earlier show file woke its old stores

**Found by** the operator test. The stores were copied, and the show ran on from `day2.toml`, which named the copy. A later start on `show.toml` dropped the second day's cuts, bookings and locks in silence.

**Cause.** A file's own note that its store was in use always beat the note under the show's name that it had been left. That was meant for rehearsals.

**Fix.** When the two notes disagree, the router reads the stores that were left. If one has a schedule of the same origin that has come further, the start waits for an order.
A rehearsal on empty stores draws another origin, and holds up nothing.

**Tests.** `EarlierFile.*`.

**Cost.** After a rehearsal of the same `name` on a copy of the stores, the show's next start needs an order, unless the copy has been emptied.

**Left.** A second file that began afresh, by an order, on empty stores. It leaves just what a rehearsal leaves, so no rule can hold up one and not the other. `EarlierFile.KnownBugWaitsForAnOrderIfTheShow*` is expected to fail.

## Stores that were moved

**Found by** the operator test. The stores were moved for `day2.toml`, and not copied. A later start on `show.toml` began on the initial cameras with no order, in 2 runs of 2, as it did in one from before the fix.

**Cause.** The first file's store is then empty. It has no origin, so `productions_run_on` finds no schedule that ran on from it.

**No mend was tried.** `EarlierFile.KnownBugWaitsForAnOrderIfItsStores*` shows it.

## A bug of this mend: a rehearsal beside the show

**Found by** the operator test. A rehearsal of the same `name` ran for 3 s on a backup, with no takes, while the show stayed on air. The show was then cut, booked and locked, and lost power.
Its start waited for an order in 2 runs of 2, and in neither of two from before the fix. The order lost nothing.

**Cause.** How far a schedule has come is judged by its generation first, and then by its commands. The rehearsal's cold start alone puts it ahead.

**No mend was tried.** The fix stays, since its bug lost a day's work in silence. `EarlierFile.KnownBugNeedsNoOrder*` shows it.
