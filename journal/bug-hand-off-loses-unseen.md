# A hand-off's taker lost packets, with no alarm

**Found by** the test of feeds. With 2% loss and too short a latency, the stream had 23 holes in 20 s.

**Cause.** A taker confirms the packets that it gives up like any others.

**Fix.** `hand_off_loss` also stands while packets are resent and the latency is under three round trips.

**Test.** `hand_off_loses_on_its_line_with_no_alarm`.

**Cost.** The alarm may stand though every resend came in time. The sender cannot know, and so cannot count them.
