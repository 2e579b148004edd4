# Loss on one of two legs silenced a sound

**Found by** the clients' test. The legs were 35 ms apart, and the early one lost a tenth of its packets. The late one brought them all, yet the
sound was silent for up to 1.3 s at a time, under an alarm that it sent 44100 samples a second.

**Cause.** Packets wait behind each hole for the other leg, and that wait was counted as part of their way. Three points of such jitter can lie on
the line of another rate. The verdict then stood until the arrivals were steady again.

**Fix.** A sound's rate and clock are read from when each packet really came. And for a locked sound, whose timestamps speak against it, a quick
verdict stands only while it is seen. Its samples are kept meanwhile, so a moment's doubt loses none.

**Wrong guess.** True arrivals for the rate alone left a free sound with a lost frame and a false `rtp_timing`.

**Test.** `TwoLeggedSound.LossOnTheEarlyLegIsNoChangeOfRate`, and `LockedSound.AWayThatWandersCostsNoFrame`, which had lost 225 frames in a minute.

**Cost.** A locked source that does change its rate, with unbroken timestamps and much jitter, may air some of the 3 s that the slow verdict takes.

**Left.** One leg that wanders by tens of milliseconds can still raise the false alarm, and is still taken at its word if the sound runs free.
