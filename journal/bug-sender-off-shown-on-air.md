# An output whose sender was switched off showed as on air

**Found by** a reading of the manual, which listed it as a limit.

**Cause.** A receiver judged what it handed on, and its outlet's alarms. A sender that a control system has stopped raises none.

**Fix.** It also looks at the output's destinations. A layer that goes to none of them is OFF AIR, and a sound level that goes to none is
SILENT. One spare destination that is off changes nothing.

**Test.** "an output whose sender a control system has switched off" in `tests/node/console-truth.test.js`.

**Cost.** An output that is kept switched off on purpose turns the console's header red.
