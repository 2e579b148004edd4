# A limit outlived its policer

**Found by** the test of the media plane. A venue was policed for 5 s and then went off air. 40 s later three outputs took it, and lost 249 frames on perfect lines.

**Cause.** A found limit changed only with a sample of media. The same mistake had two more shapes. A limit against bursts held back a load that had grown, though no rate had ever been shown to be too much.
And cameras that did not fit a limit stayed frozen until its wait was over, which may be a minute. The new random drills found that one.

**Fix.** A limit can **give way**: a worker then raises the rate at once to what empties the queue in three quarters of a period. Bursts stay small, and nothing is held back.
A limit is firm only after loss has shown a rate to be too much. It gives way again when no load has come near it for up to 10 s, or when it has itself dropped frames for three samples.

**Not built:** forgetting the limit of an idle path. Behind a policer of bursts that stays, each take of that venue would cost the 2 to 4 s of a new search.

**Tests**, with their repeats before: `Policers.TheLimitOfOneThatHasGoneHoldsBackNoLaterTake` (112), `Policers.ALimitThatTheCamerasOnAirDoNotFitEndsSoonAfterItsPolicer` (450), `Policers.ALimitAgainstBurstsHoldsBackNoLoadThatGrows` (5).
On real processes one run gave up on a stall, with 6 frames lost, and the next passed.

**Cost.** If a policer below the load is still there when its venue returns to air, its loss must show again before the limit is firm. That was not measured.
