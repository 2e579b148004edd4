# A linked or renamed show file lost the guard on its stores

**Found by** the operator test. `show.toml` was a link that was pointed at the next day's file, or the nodes were started on that file.
A new `stores` or hub name in it then started on the initial cameras, with no order.

**Cause.** The notes of stores were kept under the file's real path, so the new file found none.

**Fix.** They are also kept under the link with the show's name, and under that name alone. The name counts only for a store that is new to the file.

**Wrong idea,** dropped on paper: the name alone. A rehearsal from a copy of the file would then hold up the real show after its next power cut.

**Tests.** `Moves.AreSeen*`, with `Moves.ARehearsalFromAnotherFile*` and `Moves.TwoShowsInOneFolder*` against needless orders.

**Cost.** A second file with the same `name`, the same productions and other stores needs one order.

**Left.** Two files that have each run on their own stores, and are started by their own names, each resume their own, unless [one ran on from a copy](bug-earlier-file-wakes-old-stores.md). Without systemd, a file in another folder has other notes.

**A bug of this mend,** found by the test of reloads: a rehearsal of the same `name` counts as the show, so a later copy of the true stores, or a new file name, needs an order.
The mend stays, since its bug lost a schedule in silence. No fix was tried. The case `rehearsal_holds_up_a_copied_store` shows it.
