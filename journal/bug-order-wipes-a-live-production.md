# An order wiped a live production

**Found by** the test of the operator's tools.

**How it showed.** A move waited on a link between two hubs. The new routers asked for an order, and `framelock start` replaced the running schedule by an empty one.

**Cause.** The desk sent every order at once, and left it to routers to know whether it was needed.

**Fix.** The desk sends none while it sees the production live, or has yet to find out.

**Test.** `order_in_a_waiting_move_wipes_a_live_production`.

**Cost.** An order takes up to a second longer. The cut-off routers still raise `start_needs_order`.
