# A small jump in the timestamps leaves a camera off its instants at twin gateways

[One table](one-table.md) has since mended this. An earlier mend was tried, and undone. The freeze had [a cause of its own](bug-early-frames-froze-twins.md), which is mended.

**Found by** the media test. A free camera's timestamps jumped 160 ms, and the output froze for 3 s. Smaller jumps aired pictures at wrong instants for as long.

**Cause.** Any step of up to 200 ms is treated as drift, so the old cadence stands through a slip's notice. And a timestamp that is up to 200 ms
ahead keeps its place by the cadence, though no delay can make a picture early.

**Tried.** Drift never takes a camera a period from its frames. When the quicker of the twins' arrivals did, by 5 ms more, the lead replaced the cadence at once.
The other made the same test, and sent nothing until it had the new one. That ended the freeze.

**Why it lost.** The next media test found two new bugs, and each is worse than a freeze.

- Pictures went backwards. With one twin 100 ms late and a jump back of 40 to 100 ms, 6 of 8 outputs aired such as 301, 302, 303, 299, 305, with no repeat marked.
  The late twin still had pictures from before the jump when the new timing reached it, and sent them under new, later numbers.
- Cues fired twice on 5 of 8 cameras, with no fault, after a step or a reload that lowered `offset_ms`. Data on the pictures' clock takes its numbers from them,
  and one twin still went by its last picture of the old cadence.

Each showed in 2 of 2 runs, and in neither of 2 without the mend. The notice is what makes twins change at the same picture.
A mend must keep that, for data too, and cannot tell that picture by its timestamp alone, since a jump back uses some twice.

A change in the delay to both twins that [lasts over a second](bug-slip-after-a-passing-delay.md) is such a step, and so is its end. The slip back costs a cue for each frame of it, since those numbers have been used.

**Tests.** `TwinStream.KnownBugPicturesAreBackAtTheirInstantsWithinFourFramesOfASmallJump` and `TwinGateways.KnownBugALongerDelayAtBothCostsNothingOnceItHasPassed`. Neither has a late twin or data, so a mend must be tried with those too.
