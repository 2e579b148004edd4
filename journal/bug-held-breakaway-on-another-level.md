# A breakaway that was held up took another sound level off air

**Found by** the check of the record.

**How it showed.** A file swapped two levels between the press and its arrival.

**Cause.** The desk read it by the old file, but stamped it with the new one, so the routers saw nothing to refuse.

**Fix.** It carries the version that read it.

**Test.** The case `held_breakaway_lands_on_a_level_that_has_changed`.

**Cost.** Nothing that was measured.
