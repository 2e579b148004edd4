# A drill dated a stall up to 1 ms too late

**Found by** the whole check, in which `LiveDrill.Reshaping` failed for a frame that was due 0.32 ms before a stall's recorded start.

**Cause.** The watch sleeps for 1 ms at a time, and dated a stall from when it should have woken. The core may have stopped at any time in that sleep.

**Fix.** A stall is dated from the start of the sleep. The least stall is unchanged. So each is 1 ms longer, and about one in twenty excuses one more frame.
The tests no longer rest on that, since they have a [clock that waits](lane-clock.md). Those who run `framelock drill` by hand do.

**Test.** `StallWatch.DatesAStallFromWhenItsCoreLastRan`. It checks the rule, and was written with it. No test makes a real stall begin inside a sleep.

**Left as it was.** A stall still excuses only its own periods and one more, though a long one can cost more. A wider excuse would hide real loss.
