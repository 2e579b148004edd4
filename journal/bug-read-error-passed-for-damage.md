# One read error set a sound store aside

**Found by** the comparison of the code with its libraries' sources.

**How it showed.** With one EIO at each router's start, all three set their intact stores aside and deleted their logs. Takes stopped, and the alarm said to delete the files.

**Cause.** SQLite reports a read that fails with EIO as `SQLITE_CORRUPT`, and we took that for proof.

**Fix.** Databases are opened through a thin layer that notes a refused read. The failure that follows is then a `ReadFailure`, and never a `CorruptStore`. That covers the schedules, the days of the log and the incidents.
A running router tries again, as for any failed save. One that is starting tries for a second, and then stops with the cause, and leaves the file alone.

**Not chosen.** The extended result code would not do, since the integrity check turns a failed read into a row of text, and succeeds. To read twice before believing in damage would only move the bug to two errors.

**The same mistake elsewhere.** NMOS set its saved connections aside after one failed read. A page file that could not be opened counted as empty, and a copy of the tokens was passed over.
`read_text_file` now tells a bad path from a failed read. NMOS and the tokens try for a second, and pages fail the exchange. These three have no test of their own.

**Tests.** `ReadErrors.*` fail each read in turn, of a store with saves in its log, and of a day. All three failed without the fix.

**Cost.** A router whose disk refuses every read no longer starts.

## The first fix never healed a bad sector

**Found by** the test of that fix.

**How it showed.** One bad sector in an old day stopped that router's whole log. One in `schedule.db` kept the router down, against the promise that it is back within 3 s.
And `apply` kept an old still in place of one that it could not read, since a `ReadFailure` is an `InputError`.

**Wrong guess.** That a sector which is bad for good could be left to an engineer, as a cost.

**Fix.** A refused read is tried ten times more, in half a second, for as long as another part of the file can be read. So one passing error is not even seen. If all ten fail, that is a bad sector, and counts as damage.
If the other part fails too, the disk is away, and the file is left alone. `apply` fails on a still that it cannot read.

**Tests.** `ReadErrors.*BadSector*`.

**Left.** A day of which no part can be read holds up that router's log, under `as_run_failing`, until someone removes the file.
