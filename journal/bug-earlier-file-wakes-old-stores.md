# An earlier show file woke its old stores

**Found by** the operator test. The stores were copied, and the show ran on from `day2.toml`, which named the copy. A later start on `show.toml` dropped the second day's cuts, bookings and locks in silence.

**Cause.** A file's own note that its store was in use always beat the note under the show's name that it had been left. That was meant for rehearsals.

**Fix.** When the two notes disagree, the router reads the stores that were left. If one has a schedule of the same origin that has come further, the start waits for an order.
A rehearsal on empty stores draws another origin, and holds up nothing.

**Tests.** `EarlierFile.*`.

**Cost.** After a rehearsal of the same `name` on a copy of the stores, the show's next start needs an order, unless the copy has been emptied.

**Left.** A second file that began afresh, by an order, on empty stores. It leaves just what a rehearsal leaves, so no rule can hold up one and not the other. `EarlierFile.KnownBug*` is expected to fail.
