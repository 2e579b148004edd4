# A booked layer aired early

**Found by** the console test. A camera was lined up on layer 1 and booked. The next take, of layer 2, cut both at once. On any output, Take after a
booking aired the booked camera.

**Cause.** A booking spent the salvo, but left its previews chosen. No time was lost on the way: the desk and the routers were read first, and do as asked.

**Fix.** The previews are put away as the booking is sent, so that neither a take before its answer nor a reload of the page finds them. They come back only
if it is refused while its dialog is open. Otherwise they are cleared in the schedule too, where a panel's Take or another operator's Use would air them.

**Tests.** "a layer that is booked", "what is booked cannot be taken" and "a booking that is refused" in `tests/node/console-choices.test.js`.

**Cost.** One more command. A booked camera no longer has a preview's tally.
