# A twin that was cut off obeyed a request that its client had given up

**Found by** the test of clients and connectors.

**How it showed.** TCP delivered the request when the cut healed, and it undid a later one that the other twin had confirmed.

**Cause.** A request was aged from its arrival, and an outage comes before that.

**Fix.** A change on a connection that has been quiet for a second is refused if its client has hung up. TCP may send the close only once the request is acknowledged, so the server waits two round trips and 10 ms.

**Not built.** To refuse whenever the twin has had news meanwhile would refuse fresh requests on every connection that is kept open.

**Test.** The case `cut_off_twin_obeys_an_abandoned_request`.

**Cost.** That wait, and 503 for a client that pauses, sends and half-closes. NMOS has no dates, so a client that leaves the connection open, or whose close is lost again, cannot be told from one that waits.
