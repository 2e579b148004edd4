# A hand-off hung up, and lost its 5.1, at an edit

**Found by** the test of connectors. A new first destination did both. A new twin receiver restarted hand-offs and recorders.

**Cause.** It took the channel order of the level's first destination, and started afresh at any change of its SDP file. A twin also changed an address in its command.

**Fix.** Any destination may say 5.1, and the version's pins keep that once it is gone. Only a new format ends a call: sockets follow the legs, and an order waits for the next call.

**Test.** `HandOffInTheShowFile.ItStays51*`, `hand_off_loses_its_5_1_when_a_destination_is_added`, and `hand_off_hangs_up_when_a_twin_is_added`.

**Cost.** A pinned destination has one more member. A version made by 4.0.0 lacks it, so `apply` works it out from the file in force.
