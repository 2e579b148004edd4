# Two NMOS activations that were missed refused each other

**Found by.** The test of control clients.

**How it showed.** Two senders were scheduled to one address. A receiver that was down at both times made neither.

**Cause.** All that were due were judged as one batch.

**Fix.** They are judged in the order of their times. Those of one time are still judged together, so a swap works.

**Test.** `NmosSender.ActivationsThatWereMissed*`.
