# A reload removed a mix that was on air

**Found by** the clients' test. A level had `follow = "venue"`, and the new file lacked that venue's mix. `check --from` passed it, the nodes took it, and the output went silent.

**Cause.** The routers and `check` looked only at the sources that a cut names. A level that follows names none.

**Fix.** Both also look at what each level carries, on air and in bookings. That covers a camera's sound and a level's `initial` too.
A followed sound may still change its format: formats are judged by output and not by level, so one level's change would be refused for another's sound.

**Test.** `SoundLevels.ASoundThatOneIsBrokenAwayToCannotLeaveTheShow`, and "drops a mix that a level follows" in `sound.test.js`.

**Cost.** To point a level at another sound and remove the old one takes two reloads.
