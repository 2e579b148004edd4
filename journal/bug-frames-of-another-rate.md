# Frame numbers of an old rate were read at the new one

**Found by** the test of clocks.

**How it showed.** A lower `fps` undid a `delay_change`, and made a retry `unknown`. A booking slipped a frame when a rate was put back.

**Cause.** A frame's number is a time only at its own rate, and each change rounded up.

**Fix.** Such a file is refused, and says what to write. A retry with the same date is the same press. A booking keeps the time that its answer named.

**Test.** The cases `new_rate_undoes_a_delay_change`, `retry_after_a_lower_rate_is_unknown` and `booking_slips_when_a_rate_is_put_back`.

**Cost.** One more field in a retimed booking.
