# Two power cuts 3 s apart were told with overlapping times

**Found by** the console test. On real processes, two cuts of 5 s were told as 0.2 to 14.2 s, and as 9.0 to 14.7 s for two of the routers.

**Cause.** A trouble that returns within 3 s never went away. Routers' last pulses differ, so that joined one router's two outages and not the others'.
A receiver's two starts were joined likewise, and the first incident then paid for all the time up to the second.

**Fix.** A router's second word for an outage, or a receiver's for a start, begins a new episode unless they overlap. Routers' outages are one power cut only if they overlap.

**Test.** `PowerCutsInQuickSuccession*` in `tests/incident/incidents_test.cpp`, for 114 pairs of times. **Cost.** None.
