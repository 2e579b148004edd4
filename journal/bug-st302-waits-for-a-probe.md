# An SRT camera's ST 302 sound began 5 s late

**Found by** the test of eight channels in a camera of twelve, which failed once among the merged fixes.

**How it showed.** The picture aired, and the sound was silent until 5.3 s after the call, in four runs of four.

**Cause.** The fix for LATM removed `-max_probe_packets 1`. ffmpeg searches ST 302 for another codec inside it, and with no limit it goes on for a long time.

**Fix.** Probe eight packets, which is enough for LATM.

**Test.** `srt_camera_airs_what_it_was_sent --channels=12`, and `srt_camera_has_no_latm_sound` for the other side.

**Cost.** Such a sound begins up to eight packets after the call.

**Wrong guesses.** The machine was busy, and the same case with other counts of channels passed, so it looked like load. Printing the time of the first sound showed that it was not.
