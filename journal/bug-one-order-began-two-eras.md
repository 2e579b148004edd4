# One order began two eras, and the log stayed in doubt

**Found by** the test of records in moves.

**How it showed.** After about one forced move in ten, every search from before the move stayed at 503, though no row was missing.

**Cause.** A desk repeats an order until the production is live. A router learns of the new era a moment before its show has the new seats. In that moment it still looked stranded,
so a repeat called a second era. The first never ran, and nothing could show that it had logged nothing.

**Fix.** A router takes no order for 3 s after it hears of an era that it has yet to start. A router with a seat already waited so.

**Tests.** `ErasWithSpares.AnOrderThatIsRepeatedBeginsOneEra`. It replaces the case on real processes, which was a race among 30 productions, and passed with the fix.

**Cost.** An order that is really needed in those 3 s is obeyed at the desk's next repeat after them.

**Left.** An era that fails to start, and needs a second order, still leaves that doubt. An order is given because disks may be old, so none can vouch that the era never ran.
