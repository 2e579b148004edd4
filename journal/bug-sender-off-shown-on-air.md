# An output whose sender is switched off shows as on air (open)

**Found by** a reading of the manual, which lists it as a limit.

**Cause.** A receiver judges what it hands on, and its outlet's alarms. A sender that a control system has stopped raises none.

**Tried.** Judging by `switched_off` in the output's destinations changed nothing on a running show. Only the outlet is given the show
with its connections. So the outlet has to report it.

**Test.** "an output whose sender a control system has switched off" in `tests/node/console-truth.test.js`, which is expected to fail.
