# Commands did not call a desk by its `address`

**Found by** the test of the operator's tools. A desk listened on 0.0.0.0, with a certificate for its `address`, as the manual says.
Commands failed if that was a host name, or if the desk also had a `lan`.

**Cause.** The command line knew only the desk's IP addresses, and tried that of its own network first.

**Fix.** It calls the `address` as written, and the `lan` last. Where the folder has the certificate, it passes over those that the certificate is not for.

**Test.** `commands_miss_a_wildcard_desks_address`, with and without `--lan`.

**Cost.** A certificate for the IP address of a named `address`, or for the `lan` alone, now needs a copy in the folder, or `--desk URL`.
