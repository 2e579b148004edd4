# A JPEG XS recording began with its sound early

**Found by** the test of feeds. It was 2 to 8 ms early in a third of the files.

**Cause.** The first frame's sound began midway, and was stamped with the picture's time.

**Fix.** The first frame gets all its samples. A unit that still begins off its picture, as after a step of the clock, has its own stamp.

**Test.** `jpeg_xs_recording_begins_with_its_sound_early`.

**Cost.** None found.
