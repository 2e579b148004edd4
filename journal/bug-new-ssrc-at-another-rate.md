# A free sound that changes rate under a new SSRC airs at the wrong pitch

**Found by** the test of the fixes for clients and connectors. The fix for the silence at a new SSRC had caused it. **Not mended.**

**How it shows.** 80 to 140 ms air at the wrong pitch, if the timestamps run on.

**Cause.** The new feed carries on with the verdict on the old rate.

**Why it stays.** The first packets of a new SSRC at the old rate and at a new one can be alike in size and timestamp, and differ only in when they come. The choice is to air them or to wait for the meter, and waiting silenced every sound that changed only its SSRC. A change of rate under one SSRC has the same fault.

**Test.** The case `new_ssrc_at_another_rate_airs_a_wrong_pitch`, which is expected to fail.
