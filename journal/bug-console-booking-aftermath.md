# A booking cleared another console's preview, or brought back a removed camera

**Found by** the second console test. [The fix to booked layers](bug-console-booked-layer.md) had caused both.

**Cause.** A booking cleared the schedule's preview if it was under its operator's name, even if another console had replaced it while the timecode was typed.
A refused booking gave its previews back unchecked, though the show could have changed meanwhile.

**Fix.** A booking leaves a layer that has another camera by then. What it gives back is checked against the show.

**Tests.** "a booking leaves the preview" and "a booking that is refused does not bring back" in `tests/node/console-choices.test.js`. **Cost.** None.

**Left.** The desk names a preview's operator, and not its tab. So a tab that drops its preview in another way, as by a refused key, still clears one that
another console has made under the same name. That console's own Take is not affected.
