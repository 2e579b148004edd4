# Making twins of two receivers lost one's NMOS connections

**Found by** the test of clients and connectors.

**How it showed.** The receiver that stayed on air left its confirmed address for the file's.

**Cause.** A leg that an entry lacked was filled from the file, and then passed for connected. The later entry won whole.

**Fix.** An entry notes the legs that nobody has connected, and takes those from the other twin's.

**Test.** The case `making_twins_loses_one_receivers_connections`.

**Wrong guesses.** At first it took such a leg from any entry, so a twin that was added again revived its old legs (`returning_twin_revives_its_old_legs`). And one that was off switched both off (`twin_that_was_off_switches_the_pair_off`).

**Cost.** One more optional key in the saved record.
