# A lamp blinked between two desks of different productions

**Found by.** The test of control clients.

**How it showed.** A camera on air was told off and red in turn.

**Cause.** Each desk was sure of every dark lamp.

**Fix.** `check` refuses desks that share lamps and differ in productions or numbers. A desk that runs such a file says only red for the other's cameras, which has no test.

**Test.** The case `lamp_blinks_between_two_desks`.
