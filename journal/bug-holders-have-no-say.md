# Routers that only held shares shed nothing

**Found by** a simulated test, which was kept as a known bug.

**How it showed.** A production has one router in a hub, and its carried cameras are spread over two more. When those two were too slow, frames were lost, with no alarm and nothing shed.

**Cause.** A router counted only the cameras of its own productions, and told its limit only to the gateways that it asked for something. The gateway would have heeded it.

**Fix.** It also counts the cameras that others in its hub carry and are too few to hold, and tells their gateways while it has a limit.

**Test.** `Routers.ThatOnlyHoldSharesShedWhatTheyCannotCarry`.
