# No forced move to routers that the file added

**Found by** the test of seats.

**How it showed.** Each `apply --force --start-catalogue` ended in "Unknown".

**Cause.** A link opens only between nodes of the version in use, so the desk could not call them.

**Fix.** For such an order the desk takes the signed version first, and the routers fetch it from there. `apply --force` counts new routers as able to start.

**Test.** `no_forced_move_to_routers_that_are_new`, and `recovery dead_hub_and_routers_that_are_new`.

**Cost.** Such an order is in force before the new routers have read it.

**A bug of this mend,** found by the test of the fixes. A desk that was cut off took the version with no router at all, and later replaced the healthy hub's. It now waits until two have answered, calling the new ones as `join` does: `failed_order_later_wipes_applied_versions`.
