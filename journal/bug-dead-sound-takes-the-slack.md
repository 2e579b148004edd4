# A dead commentary left the mix beside it no slack

**Found by** the test of sound and pictures. Stops of 40 ms silenced the mix in 23 frames of a shuffled level, and in none of a plain one.

**Cause.** Each frame waited for the dead sound until 4 ms before it was due.

**Fix.** A sound that frames have gone without for 250 ms is no longer waited for. It is again as soon as a packet of it comes.

**Wrong guess.** That it is enough to look for the sound as each frame is made. One that comes later than the others is never there by then, so its arrival wakes the level.

**Test.** `dead_sound_takes_a_shuffles_slack`.

**Cost.** A sound that returns by a slower way than the others misses the frames that have already left.
