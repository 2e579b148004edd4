# Removing an output dropped its acknowledged takes

**Found by** the test of the known bugs. A plain `apply` removed an output while takes waited for their frames. They neither aired nor reached the log.

**Cause.** A production objected to the removal only for a lock or a booking, and went on accepting live takes while the file was proposed.

**Fix.** It also objects while any take of the output has yet to air, and refuses new ones once it has agreed. A leader's take is neither refused nor held against the removal of its follower.

Waiting for the takes in place of objecting was set aside. A queue can be longer than the 5 s in which a production must answer, and its silence would name no cause.

**Test.** `Acknowledged.ATakeThatHasYetToAirKeepsItsOutputInTheShow`.

**Cost.** An `apply` that removes an output that somebody is cutting may be refused, and says so.
