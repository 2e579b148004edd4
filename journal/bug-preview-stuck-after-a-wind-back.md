# A preview was stuck after a wind-back

**Found by** the test of the core. [The cure for `schedule_ahead`](bug-cure-for-schedule-ahead.md) had the fault from its start.

**How it showed.** An operator had a preview while the clocks were a day ahead. After the order she could not change, clear or take it:
"a later command from the same sender reached the output first".

**Cause.** A desk numbers a command that has no number by the time. The wind-back forgot the numbers of takes, but kept those of previews.

**Fix.** It forgets those too.

**Test.** `WindBack.APreviewFromBefore*`.

**Cost.** None.
