# A sound that did not fit its level stopped the picture's fallback

**Found by** the test of pictures and sound at the RTP edges.

**How it showed.** A camera with mono sound was on air under a stereo level. Its picture died, and the output repeated for good, with a live camera in its list and no alarm of a fallback.

**Cause.** A fallback holds a healthy sound by naming it. A level may follow its picture to a sound that no take could name, so each try was refused whole.

**Fix.** A sound is held only if the check that judges every take would pass it. So the two cannot disagree, whatever that check comes to refuse. The level then follows the fallback.

**Test.** `FallbackWatch.HoldsNoSoundThatDoesNotFitItsLevel`, which failed without the fix.

**Cost.** A level with `channels` may air part of a sound that is too narrow for its list. That part is not held.
