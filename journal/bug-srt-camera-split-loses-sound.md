# Splitting an SRT camera's tracks lost sound in two new ways

**Found by** the test of [that fix](bug-srt-camera-loses-its-sound.md). AAC in LATM could be silent for the whole call. An encoder that left out 8 pictures in each second lost a fifth of its sound.

**Cause.** ffmpeg recognises LATM only by probing several frames, and was allowed one packet. Each gap in the picture was closed in even time, so the player moved its origin each second.

**Fix.** ffmpeg probes as it needs, and reads the sound until it knows the format. A gap within 1.2 s of another is left open for ffmpeg to fill.

**Test.** `srt_camera_has_no_latm_sound`, and `srt_camera_loses_sound_at_each_gap_in_its_picture`.

**Cost.** While such gaps keep coming, the camera is later by one of them.

**Wrong guess.** That LATM worked, since one trial had passed. Its packets each held many frames.

## A lone gap

**Cause.** The gap is closed for ffmpeg, and the player counted in that closed time. So the first picture after it seemed late, the origin moved, and the sound that was then due was skipped: about 0.3 s.

| option | verdict |
| --- | --- |
| Leave every gap open for ffmpeg | It would make all the missing pictures at once, and late. |
| Play every forward step by its true timestamps | Timestamps that leap ahead with no time passing would freeze the picture for as long. |
| **Open a gap again in the player, if over half of it passed on the clock** | Built. The origin stays, and the sound never notices. |

The decoder gives up its last pictures from before the gap only when it is over. They would have moved the origin too, and are dropped.

**Test.** `Playing.TheSoundGoesOnUnbroken*`, `Playing.TimestampsThatLeap*`, and the case with `--once`, which now has 0 ms of silence.
