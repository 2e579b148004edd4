# Scheduled NMOS activations were dropped

**Found by** the test of clients and connectors.

**How it showed.** One was refused for an address that its holder had left, while a third receiver was silent. Another went with a new `fps`, with no alarm.

**Cause.** Answers from before the request were taken up after it. A sender's activation was tied to a format that it never states.

**Fix.** If a change came meanwhile, its own newer answers are used. A sender's activation outlasts any format.

**Test.** `NmosSender.ABookingOfAnAddress*`, `LiveNmosNeighbours.AnAnswerFromBefore*`, and the case `new_rate_drops_a_scheduled_activation`.

**Wrong guesses.** Throwing the old answers away let a stream of changes keep a woken receiver dark, as the test of the fix showed with `nmos_changes_keep_other_outputs_dark`.

**Cost.** Nothing that was measured.
