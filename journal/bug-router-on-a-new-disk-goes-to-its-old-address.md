# Router on a new disk goes to its old address

Found by the test of upkeep. A router on an empty disk bound an address that it had left, and never voted.

**Cause.** It had only its stale copy, and versions came only over links.

**Fix.** After 5 s with no version, a node asks the routers as `join` does, and restarts if that gives it another address.

**Test.** `tests/known_bugs/cases/router_on_a_new_disk_goes_to_its_old_address.py`.

**Cost.** Such a router takes over 5 s to return.
