# A twin that woke undid a confirmed NMOS connection

**Found by** the test of clients and connectors.

**How it showed.** It made a request that its client had given up, or judged a new one by old news.

**Cause.** It asked its neighbours before a change, but not its twin, and requests never aged.

**Fix.** It asks the twin first. A request that has waited a second is refused if the twin has had news meanwhile, or another for the same stream was let in first (for any stream, it refused too much: `nmos_refuses_a_burst_after_a_stall`). That also mends `woken_gateway_makes_requests_out_of_order`, at a node with no twin.

**Test.** The cases `woken_twin_obeys_an_abandoned_request` and `woken_twin_answers_before_it_catches_up`.

**Cost.** A round trip to the twin for each change, and half a second until a silent twin is known to be so. A client that gives up within a second is not covered.
