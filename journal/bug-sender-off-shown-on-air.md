# An output whose sender was switched off showed as on air

**Found by** a reading of the manual, which lists it as a limit.

**Cause.** A receiver judges what it hands on, and its outlet's alarms. A sender that a control system has stopped raises none.

**Tried.** Judging by `switched_off` in the output's destinations changed nothing on a running show. Only the outlet is given the show
with its connections. So the outlet has to report it.

**Fix.** [It does](bug-destinations-that-differ.md).

**Test.** "an output whose sender a control system has switched off" in `tests/node/console-truth.test.js`.
