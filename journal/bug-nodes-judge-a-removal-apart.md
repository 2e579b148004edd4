# Nodes gave different verdicts on a file that drops a camera

**Found by** the operator's test. A receiver took a file that the routers refused, glided alone to its shorter delay, and froze every output. A gateway dropped
an idle camera before the hub did, and a take of it was acknowledged and froze the output. `check --from` approved dropping a camera that a production beyond its token had on air.

**Cause.** A gateway or receiver is told only of its own sources, so it judged only those, and acted first. `check` took a missing production for an idle one.

**Fix.** Gateways and receivers no longer judge. They take such a file once two routers run it, and keep asking until then. Telling them of every source was not built: it
shows a venue what others have on air, and leaves the take that comes between two reloads. `check` warns of each production that it could not see.

**Test.** `CameraRemoval.WaitsAtGatewaysAndReceiversUntilTwoRoutersHaveTakenIt`.

**Cost.** A venue that is reloaded before the hub shows `show_refused` meanwhile.
