# A new SSRC silenced a free sound for half a second

**Found by** the test of clients and connectors.

**How it showed.** The port, sequence numbers and timestamps ran on, and 500 ms were silent.

**Cause.** The new SSRC's feed inherited the clock, but measured the rate, laid its course and gathered its samples from nothing.

**Fix.** It inherits those too, if the rate was right and the timestamps run on. Timestamps that begin anew are of a restart, which must still show its rate.

**Test.** `FreeSound.ANewSsrc*`, and the case `new_ssrc_silences_a_free_sound`.

**Cost.** None.

**A wrong guess.** At first it inherited them whatever the timestamps. An encoder that restarted at 44.1 kHz would then have aired until that was noticed.
