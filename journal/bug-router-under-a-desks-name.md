# A router that took a removed desk's name got no bundle

**Found by** the test of the operator's tools.

**How it showed.** `secrets` said that every node had its bundle, and `apply` refused the file.

**Cause.** No bundle under a router's name counted as outdated. That was true while desks had the root key too.

**Fix.** Any bundle whose key is not its node's is written again.

**Test.** `router_under_a_removed_desks_name_gets_no_bundle`.

**Cost.** Nothing.
