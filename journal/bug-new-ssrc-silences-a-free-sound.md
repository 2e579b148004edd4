# A new SSRC silenced a free sound for half a second

**Found by** the test of clients and connectors.

**How it showed.** The port, sequence numbers and timestamps ran on, and 500 ms were silent.

**Cause.** The new SSRC's feed inherited the clock, but measured the rate and laid its course from nothing.

**Fix.** It inherits those too, if the rate was right.

**Test.** `FreeSound.ANewSsrc*`, and the case `new_ssrc_silences_a_free_sound`.

**Cost.** A sender that comes back on the same port with a new SSRC and another rate airs until that is noticed, as it does under one SSRC.
