# A power cut was joined to a twin that stayed down, or to the next power cut

**Found by** the second console test, on real processes.

| fault | told, before | told, after |
| --- | --- | --- |
| Every node off for 6 s, and one twin receiver for good | Only "Receiver down", standing, with 355 frames | The power cut with about 357, and the twin at no cost |
| Two power cuts, with 8 s on air between them | One, of about 912 frames | Two, of about 240 and 267. At most 558 were lost |

**Cause.** [An earlier fix](bug-power-cut-told-as-half.md) dated every receiver or desk that was still down from the power cut's start. And a router's own word
for an outage was joined to any outage of the 10 s before. That margin is for witnesses that died with it.

**Fix.** Only a receiver with no twin is dated back. The margin does not reach back to an outage that the router has itself said was over.

**Tests.** `ATwinOrDeskThatStaysDown*` and `TheTimeOnAirBetweenTwoPowerCuts*` in `tests/incident/incidents_test.cpp`. **Cost.** None.
