# An output reads as wholly off air over one destination's route

**Found by** the test of the connectors.

**How it showed.** A receiver started while one of an output's two destinations had no route. `air` was `absent` and not `partial` until the route was back, though the other destination got 50 pictures a second.
That was in 2 runs of 2, and in 1 of 1 of an earlier build. A route that is lost after the start rightly gives `partial`.

**Cause.** `judge_outlet` counts the senders that are refused or switched off. For `rtp_out_setup` it does not count: one sender with no packets makes the whole output absent.

**Fix.** It counts them too.

**Test.** `AirOfAReceiver.IsPartialWhileOneDestinationOfTwoCannotBeSetUp`.
