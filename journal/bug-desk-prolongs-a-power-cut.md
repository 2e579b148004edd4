# A late desk made a power cut last longer, and a late receiver hid its name

**Found by** the console test: a desk that was 12 s late made a 5 s power cut last 16 s.

**Cause.** Outages that begin within 5 s at one site are one incident. After a short power cut, the desk is missed within 5 s of its start. And the cause was worded
from one fact, in which "no answer" outranks a router's own word.

**Fix.** A desk, or a twin whose other is back, is told apart if it stays down for over 5 s after the routers. Other nodes' crashes stay with the power cut.
Whenever routers have said that they lost their power, the cause says so. A receiver with no twin still prolongs it, since viewers wait for that.

**Tests.** `ADeskThatIsLate*` and `APowerCutIsNamed*` in `tests/incident/incidents_test.cpp`. **Cost.** None.
