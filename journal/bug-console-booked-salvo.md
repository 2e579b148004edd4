# A booked salvo aired early

**Found by** the trial of the console in a browser. With a salvo of two armed and booked, the next take on one of its outputs cut both at
once.

**Cause.** Only a take disarmed a salvo.

**Fix.** An acknowledged booking of it does too. Until that answer, a take of the salvo is refused. Booking a named salvo leaves the armed
one alone.

**Test.** "a salvo is spent by its booking" in `tests/node/console-choices.test.js`.

**Cost.** None.
