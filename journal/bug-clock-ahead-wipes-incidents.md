# A clock that was a year ahead deleted every incident

**Found by** the test of clocks.

**How it showed.** Within seconds of the start.

**Cause.** Facts were deleted by their age, and no node can know that the time is right.

**Fix.** They are hidden by age, and deleted only for room.

**Test.** The case `clock_ahead_wipes_the_incidents`, and `FactLog.TellsOfThirtyDays*`.

**Cost.** A quiet show now grows to the 32 MB that a troubled one could always reach.

**Wrong guesses.** Trusting the time once it has held for a day only moves the loss to the next day.
