# A plain apply dropped an acknowledged booking

**Found by** the test of the record.

**How it showed.** A preview of a camera ended just as a file without that camera was proposed, and someone booked the camera a moment later. Both were told that they had succeeded, and the booking was gone. It needs no fault.

**Cause.** A router whose own `Adopt` objected took the file for refused, and let new uses through. But each router offers an `Adopt`, and only the first counts. Another router had seen the preview end, and its `Review` was made before the booking was committed.

**Fix.** Only an objection that is in the state lets new uses through. A router whose objection has yet to count holds such a command back, and offers it again.

**Test.** `Acknowledged.ABookingOutlastsAnObjectionThatDidNotCount`.

**Cost.** A command that uses what a proposed file would remove can wait one more round of the routers.

**Wrong guesses.** The first test copied the finder's set-up, with a router that hears the others 200 ms late, and passed without the fix. In the simulator that router had dropped out of the schedule. A trace showed that two healthy routers differ often enough.
