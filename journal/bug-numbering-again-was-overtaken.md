# A sender that numbered from 1 again was refused for 65 s

**Found by** the test of the new rules for order. A client restarted 36 s after its last command, and its takes were refused as overtaken.

**Cause.** A sender's last number counted until it was tidied away. That was after 30 s only by chance, and [keeping answers longer](bug-long-patience.md) made it 65 s.
Reading showed a worse case: a booking's number counted until it aired, so a restarted client could not cancel its own booking by frame.

**Fix.** `is_older_than` compares numbers only if the two presses are within 30 s of each other. Otherwise the presses tell the order.
So a patient command from before the restart cannot undo a newer one with its higher number.

**Tests.** `Overtaking.ASenderMayNumberFromOneAgainAfterAPause` and `Overtaking.HoldsForAPatientCommand*`.

**Cost.** The other press is read from its answer. If a burst of 6,000 commands has pushed that out, an undated older command is not overtaken. Before, it was for a second more.
