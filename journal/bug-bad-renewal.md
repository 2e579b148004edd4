# A bad renewal replaced a good certificate, or stopped all renewals

**Found by** the test of the operator's tools. A certificate that had expired, was not valid yet or was for another host took the place of a good one, and locked operators out.
At a desk in a terminal, a key with a passphrase raised no alarm, and no later renewal was taken.

**Cause.** The desk checked only that the key was the certificate's. OpenSSL asked for the passphrase at the terminal, on the thread that looks for renewals.

**Fix.** Nothing is asked at the terminal. While the certificate in use is valid, the desk refuses one that is not, or that has lost the desk's host, and raises `certificate_refused`.
It looks again each second, so an early certificate is taken once it is valid.

**Tests.** `Renewal.*`. They have no terminal, so they do not show the wait.

**Cost.** A desk whose clock is far behind keeps its old certificate, with the alarm.
