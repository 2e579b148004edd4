# `seat` named a router that had never run

**Found by** the test of the operator's tools.

**How it showed.** A file replaced a router, and the move read as over at once. Playing the manual showed a sibling: a survivor whose two dead partners were removed asked for no order in time.

**Cause.** Both read the show, which fills a removed router's place from the wanted ones.

**Fix.** They read the seats themselves. The metric says "removed router".

**Test.** `seat_names_a_router_that_has_never_run`, `recovery two_dead_routers_and_two_that_are_new`.

**Cost.** Nothing that was measured.
