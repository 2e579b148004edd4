# A desk took tokens by plain HTTP on every address

**Found by** the test of the operator's tools.

**How it showed.** A desk's copy had `listen = "0.0.0.0:PORT"` and a certificate. A file that dropped the certificate was applied, and the desk kept its listener without it.

**Cause.** Each file was checked alone, and their settings were then mixed one by one.

**Fix.** The certificate is the machine's own, and no version removes it. A mix that would still leave a listener open without TLS is not used.

**Test.** The case `desk_serves_plain_http_beyond_loopback`, which fails on the earlier program.

**Cost.** None.
