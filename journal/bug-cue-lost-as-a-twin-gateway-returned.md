# A cue was lost as a twin gateway came back

**Found by** the connectors test. A free inserter's lone cue was lost if it came 0.45 to 1 s after either twin's start.

**Cause.** The routers hear a gateway before it has the show's time. It sends nothing then, and its status bears no time. To the healthy twin it
was no longer gone, but had not spoken lately, so that one neither took the lead nor trusted its cadence.

**Fix.** A twin counts as gone until its status bears the time.

**Test.** `TwinWatch.ATwinThatReturnsIsGoneUntilItHasTheTime`.

**Cost.** `twin_down` lasts until the twin has the time.
