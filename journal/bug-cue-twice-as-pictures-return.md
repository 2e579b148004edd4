# A cue airs twice if a twin's pictures come back just before a slip (open)

**Found by** the test of the connectors.

**How it showed.** A free camera ran 300 ppm slow, with a cue in each frame. Each twin gateway in turn had none of its pictures for 5 s, but all its cues.
One cue aired twice, 0.26 s after the second twin's pictures were back. That was in 2 runs of 2, and in 1 of 1 of a build from before the latest mends to twins.
Of ten cameras whose phases were spread over a period, three neighbours did it, in one run.

**Cause.** Not traced. No mend was tried. [Another bug](bug-cue-twice-at-a-slip.md) also doubles a cue at a slip.

**Test.** `cue_airs_twice_as_a_twins_pictures_return`, which is expected to fail.
