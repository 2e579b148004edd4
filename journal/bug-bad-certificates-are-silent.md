# Bad certificates raise no alarm

Found by the test of upkeep. An expired intermediate shut every client out with no alarm. A renewal that the desk could not read went unseen until its next start failed.

**Cause.** Only the first certificate's dates were read, and a refusal was told only within `certificate_expiry`.

**Fix.** Each certificate of the chain is watched. Files that fail two looks in a row raise `certificate_refused`.

**Test.** `expired_intermediate_raises_no_alarm` and `refused_renewal_is_silent`.

**Cost.** An expired certificate that clients do not need, such as an old cross-signature, raises the alarm too.
