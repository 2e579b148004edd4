# An SRT camera lost channels, or could not have 10 to 64

**Found by** the test of feeds, and by the check of the code against its outside sources. Channels 7 and 8 of ST 302 were silent. A camera of 12 channels aired no picture.

**Cause.** `pan=8c` asks for the usual layout of that count. Most counts have none, and between equal counts ffmpeg goes by the channels' names.

**Fix.** `pan=64C`, which has no names, and then `pan=NC`.

**Test.** `srt_camera_loses_channels_7_and_8`, and `srt_camera_airs_what_it_was_sent --channels=12`.

**Cost.** None found.

**Wrong guess.** That `pan=8C` alone would do. FFmpeg 5.1 and 9.0 both still lost the two.
