# A recording had wrong frame numbers

**Found by** the test of clocks. Its receiver's host clock was eight hours out.

**Cause.** RTP's timestamps wrap in 13 hours, and the recorder unwrapped them by the host's clock.

**Fix.** The receiver tells each recorder its timebase, and the first frames wait for it.

**Test.** `recording_is_dated_by_the_host_clock`.

**Cost.** None found.
