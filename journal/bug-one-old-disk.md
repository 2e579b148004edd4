# One old disk wiped out a show, or put two routers off air

**Found by** the storage test and the operator's test. One router came back on a rehearsal's disk. At a cold start, that disk beat two sound ones, and
acknowledged takes, bookings and locks went with no alarm. On air, both other routers exited as replaced.

**Cause.** Rosters and generations count restarts, and begin again at 1 on empty stores. Nothing said which show a count belonged to.

**Fix.**
- A first start draws an origin, which later generations inherit. A cold start ranks only the disks of the origin that two share.
- A peer of another origin is believed only about itself. A starting router drops its disk's roster once both peers hold one roster that names it.
- Incarnations begin at the host's time, so a show that is restored from backups outranks what had followed them.

**Wrong ideas,** all dropped on paper.
- Two generations beat one. After an interrupted cold start the lone newer disk may be right.
- Time alone. A disk from a show whose clocks were ahead wins for years.
- Drop every report of another origin, and empty the disk when both peers differ. Two late reports from different moments could then empty a good disk.
  So the ledger is never dropped, and the choice is made where all three hold one roster.
- Two disks always win. Two spares from a rehearsal would then wipe out the one real disk. If the odd disk ran later than the pair, the routers ask.

**Tests.** `ColdStart.*`, `MemberTest.ADiskFromAnotherShowPutsNobodyOut`, and the mutants `no-origins` and `keeps-another-shows-roster`. Storms now draw
other shows' disks and wrong host clocks: 196,000 passed, of 196,000.

**Cost.** A quiet report grows by about 60 bytes, by a count of its fields. One disk from a show that ran *later* makes a cold start wait for an order.
Stores of formats 1 to 3 all get one origin, so two shows from before the upgrade are told apart only after the first start on the new release:
see [bug-upgraded-shows-share-an-origin.md](bug-upgraded-shows-share-an-origin.md).
