# A gateway's pause lost packets that had come in time

**Found by** the connectors' second test. One pause of 40 ms in four lost a cue. With one leg losing 2%, pauses of 120 ms silenced 0.6 s in
10, though the other leg had every packet.

**Cause.** A wait for a packet ended by the clock, or by one leg's arrivals, while that packet lay unread in a socket.

**Fix.** A wait ends in one place, `Input::poll`, and the reader empties every leg's socket first. A wrong guess: that alone still lost two
frames in ten. Packets that had been held were handed on at the time of the older packet that filled their hole, and so seemed to be
stamped in the future.

**Test.** `TwoLegs.TheSecondMendsWhatCameInAStopThoughTheFirstIsReadFirst`. The reading of the sockets has no test of its own in the
project.

**Cost.** A read of each leg whenever a wait ends. With one leg dead, what follows a lost packet waits for up to 1 ms.
