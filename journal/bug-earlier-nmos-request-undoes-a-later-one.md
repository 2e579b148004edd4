# An earlier NMOS request undid a later one

**Found by** the test of the fixes for clients and connectors. The fix for requests that an outage holds up had caused it.

**How it showed.** Two overlapping changes to one sender both got 200, and the earlier stayed.

**Cause.** A change on a quiet connection waits for a sign that its client has gone. One on a busy connection passed it, and only requests over a second old were checked for that.

**Fix.** A change that has waited gets 503 if one for the same stream, or a bulk one, was read after it and let in before it.

**Wrong guess.** The first fix compared dates of arrival. They may be 20 ms early, and it failed 2 runs of 4.

**Test.** The case `earlier_nmos_request_undoes_a_later_one`.

**Cost.** A bulk request that is passed is refused even if the other was for another stream. Requests that overlap at two twins are still ordered by when each is made.
