# A plain apply dropped an acknowledged booking

**Found by** the test of the record.

**How it showed.** A preview of a camera ended just as a file without that camera was proposed, and someone booked the camera a moment later. Both were told that they had succeeded, and the booking was gone. It showed in 13 of about 200 applies, with one router that heard the others 0.2 to 0.4 s late.

**Cause.** A router whose own `Adopt` objected took the file for refused, and let new uses through. But each router offers an `Adopt`, and only the first counts. Another router had seen the preview end, and its `Review` was made before the booking was committed.

**Fix.** Only an objection that is in the state lets new uses through. A router whose objection has yet to count holds such a command back, and offers it again.

**Test.** The finder's script, on real processes, lost no booking in 55 applies after the fix. `Acknowledged.ABookingOutlastsAnObjectionThatDidNotCount` holds that commands which are held back get their answers. **It passes without the fix too,** so no test in the suite shows this bug.

**Cost.** A command that uses what a proposed file would remove can wait one more round of the routers.

**Wrong guesses.** That the simulator would show it with the finder's slow router: there that router drops out of the schedule. A trace showed the faulty step on healthy routers too, but in about 150 set-ups the `Review` always came late enough to see the booking. One version of the test seemed to show it, because it counted the preview's answer as a booking's.
