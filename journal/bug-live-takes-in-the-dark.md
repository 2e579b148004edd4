# Live takes that fell in the dark are logged as aired

**Found by** the test of the record. Acknowledged takes queued, and all routers then stopped in good order. None of their 71 rows had `off_air`. The same cuts as bookings all had it.

**Cause.** `begin_volume` marks only bookings, among the cuts that are later than the last saved tick.

**Still open.** No fix was tried. The mark is a rule of the state machine, and so of the store's format. After a crash such a take may also have aired, so it may need `unsure` there, as a booking has.

**Test.** `LogNumbersTest.KnownBug*`, which is expected to fail.
