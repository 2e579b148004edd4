# A sound that caught up at twice its pace went silent

**Found by** the test of clients and connectors.

**How it showed.** Held up for half a second, it lost 300 to 400 ms, though the delay had room. At three times its pace it lost nothing.

**Cause.** It passed for 96 kHz. `may_be_backlog` only kept the alarm down.

**Fix, for a locked sound.** Its timestamps tell the time, so what has yet to reach that time is a backlog, and airs.

**For a free sound,** [mended since](sound-in-doubt.md). Until it has caught up, its packets are just those of a source that paused and came back at 96 kHz, which must not air (`SoundRate.AHigherRateAfterAPauseIsNoBacklog`). The gateway could keep the samples until it knows, and send them late. That needs a longer ring, and a course that outlasts the doubt. It was not tried.

**Test.** `SoundRate.ABacklogThatComesAtTwiceThePaceCostsALocked*`, and the case `sound_that_catches_up_goes_silent`, which is mended with `--locked`.

**Cost.** None.
