# `apply` saw a stranded schedule, and went on

**Found by** the test of the operator's tools.

**How it showed.** A plain file removed a router beside a dead one, and the output froze. `--force` printed that the catalogue needs an order, and gave none.

**Cause.** What `find_stranding` found was acted on only if both a production and the catalogue were stranded.

**Fix.** The first is refused without `--force`. With it, the catalogue gets its order whenever it needs one. A router counts as silent only after two tries.

**Test.** `apply_removes_a_router_beside_a_dead_one`, `force_gives_no_order_for_the_catalogue_alone`.

**Cost.** Nothing that was measured.
