# Splitting an SRT camera's tracks lost sound in two new ways

**Found by** the test of [that fix](bug-srt-camera-loses-its-sound.md). AAC in LATM could be silent for the whole call. An encoder that left out 8 pictures in each second lost a fifth of its sound.

**Cause.** ffmpeg recognises LATM only by probing several frames, and was allowed one packet. Each gap in the picture was closed in even time, so the player moved its origin each second.

**Fix.** ffmpeg probes as it needs, and reads the sound until it knows the format. A gap within 1.2 s of another is left open for ffmpeg to fill.

**Test.** `srt_camera_has_no_latm_sound`, and `srt_camera_loses_sound_at_each_gap_in_its_picture`.

**Cost.** While such gaps keep coming, the camera is later by one of them. A lone gap still costs about 0.3 s of sound as the picture returns.

**Wrong guess.** That LATM worked, since one trial had passed. Its packets each held many frames.
