# A forced move lost more than its dry run said

**Found by.** The tests of seats.

**How it showed.** Two routers were dead, and the file removed the third. The dry run spoke of the last switches, but the camera, booking and lock all went.

**Cause.** `find_stranding` counted only silent seats. A removed router exits before the order is given.

**Fix.** It counts removed seats too, and names the routers to keep in the file.

**Test.** The case `forced_move_drops_the_surviving_routers_schedule`.

**Cost.** None. `--force` still loses what it says it will.
