# A retry that was dated by `pressed_ms` was `unknown` after a new rate

**Found by** the check of the record.

**How it showed.** The same retry got its first answer if it was dated by `pressed_frame`.

**Cause.** Answers are kept under the frame of the press, and the desk worked that out at the new rate.

**Fix.** If the routers have no answer, the desk asks again with the frame at each earlier rate that was in use at the press or since. Those tries cannot be obeyed.

**Test.** The case `retry_by_pressed_ms_is_unknown_after_a_new_rate`.

**Cost.** One more round trip, for such a retry.
