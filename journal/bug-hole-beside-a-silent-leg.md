# A hole beside a silent leg cost the next frame too

**Found by** the test of the fixes for clients and connectors. The fix for bursts of loss on both legs had caused it.

**How it showed.** The legs were 45 ms apart and the delay was 80 ms. In the first half second that the early leg was out, each hole in the late one cost two frames: 20 repeats where there had been 10.

**Cause.** A leg's silence no longer counted as lag. So the dead leg seemed to be near, and was waited for.

**Fix.** Silence is excused only for a leg that was not over a frame ahead when it fell silent. One that was has already lost the packet.

**Test.** `TwoLeggedCamera.AHoleDoesNotWait*`. The finder's script gave 10 repeats again. It is not kept, since a short stall of the machine would fail it.

**Cost.** None.
