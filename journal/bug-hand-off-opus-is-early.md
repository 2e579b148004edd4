# A hand-off of over 8 channels has its sound 6.5 ms early

**Found by** the test of hand-offs and recordings, at 10 and 16 channels. The promise is 1 ms. Only ffmpeg 5.1 was the judge.

**Cause.** Not traced. Such a level goes as Opus, whose priming is 312 samples, or 6.5 ms. So ffmpeg 5.1's Matroska muxer is suspected.

**Still open.** No fix was tried. A fixed offset would be wrong for an ffmpeg that handles the priming.

**Test.** `hand_off_of_many_channels_has_its_sound_early`, which is expected to fail.
