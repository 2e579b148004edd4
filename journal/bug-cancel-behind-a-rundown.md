# A timely cancel waited behind its operator's rundown

**Found by** the check of clients' records. While automation replaced 1,000 bookings on one output, a cancel on another, with the same token, waited 1.5 s.
It was refused as too late, and its booking aired. An exact take fared the same.

**Cause.** [An operator's share of a flood](bug-rundown-held-up-a-take.md) put every booking and cancel with the rundown, however soon it was due.

**Fix.** Those that are due within 8 s, which is the longest that a command can wait, have a share of their own.

**Test.** `InFlight.ARundownHoldsUpNoBookingOrCancelThatIsDueSoon`. **Cost.** A router reads the next 8 s of cuts while a cancel by name waits.
