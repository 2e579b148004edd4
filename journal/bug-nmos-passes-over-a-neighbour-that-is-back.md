# A receiver took the address of a neighbour that was back

**Found by** the test of clients and connectors.

**How it showed.** For 5 s after a cut of 1 s, a request for a confirmed address got 200.

**Cause.** A silent neighbour is passed over, and only one that had paused said that it was back.

**Fix.** Meanwhile it is asked in the background, and an answer ends that.

**Test.** The case `receiver_is_not_asked_after_a_short_cut`.

**Cost.** Up to a second is left in which it is back and not asked.
