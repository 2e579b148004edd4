# A cancelled booking came back after the upgrade

**Found by** an earlier tester, who left no script.

**How it showed.** On 4.0.0 a production moved while one of its routers was down, and a booking was cancelled. That router returned. After the upgrade the new hub died, and the forced move back had the booking.

**Cause.** A router now notes that it has left when it hears of the new seats. One that heard under 4.0.0 has no note.

**Fix.** The migration writes the note, where the stored seats are newer than the stored schedule and leave its router out.

**Test.** `Migration.NotesThatARouterOfFormat5HadLostItsSeat`, `cancelled_booking_comes_back_after_the_upgrade`.

**Cost.** Nothing that was measured.

**Wrong guesses.** That the replay of format 5 refused a cancel: its rules match the release's. A move with all routers up did not show it, probably since each saved its own leaving.
