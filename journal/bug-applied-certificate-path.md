# An applied certificate path ended the desk

**Found by** the test of the operator's tools.

**How it showed.** The engineers' file named a certificate that the desk's machine lacked. The desk stopped at every start, though its own copy named a good one.

**Cause.** A node kept only those of its settings that had differed from the version before.

**Fix.** A machine's own settings always come from its copy.

**Test.** The case `applied_certificate_path_ends_the_desk`, which fails on the earlier program.

**Cost.** `apply` alone no longer changes that path.
