# An SRT camera lost parts of words

**Found by** the test of feeds. With silence between words, 420 of 6,000 ms were lost.

**Cause.** A muxer holds silence back for longer than sound. The player fixed its lead in the first second, and lengthened it by 200 ppm.

**Fix.** `SoundLag` measures how late the stream carries its sound, and the lead grows at once. It goes by the order of packets, and not by what the decoder gives, or a decoder's restart would freeze the picture.

**Test.** `srt_camera_loses_words_after_silence`.

**Cost.** The picture repeats once for as long as the lag has grown. A lag of under half a second is kept for the rest of the call.
