# A rundown held up its operator's live take of another output

**Found by** the test of [the fix for floods](bug-floods-of-commands.md), which had caused it. Behind 1,000 cancels and 1,000 bookings, a warm take was refused
as too late after 1.5 s.

**Cause.** The commands in play were shared out by operator, and in order of arrival within one.

**Fix.** Each operator has one share for bookings and cancels, and one for the rest. A command never ranks ahead of one that it waits for. The take was then
answered in 0.07 to 0.08 s, in three tries. Shares by sender would let one operator crowd out others by using many.

**Test.** `InFlight.ARundownHoldsUpNoTakeFromItsOperatorsPanel`. **Cost.** An operator who floods with both kinds gets two shares.
