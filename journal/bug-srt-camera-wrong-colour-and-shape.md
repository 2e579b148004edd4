# An SRT camera aired in the wrong colours or shape

**Found by** the test of feeds, and by the check of the code against its outside sources. Untagged HD was shifted, interlaced HEVC had half its height, and standard definition had bars.

**Cause.** ffmpeg takes untagged video for BT.601, and gives HEVC's fields as pictures. Its filters cannot ask about either. Our own filter took all pixels for square.

**Fix.** The splitter reads the sequence parameter set, and starts ffmpeg with what that leaves unsaid. Each field is made a frame. Its parity travels in the lowest bit of its timestamp, so a lost field cannot swap the rest.

**Test.** `Decoding.OnlyHd*`, `Decoding.FieldsOfHevc*`, `srt_camera_in_hd_airs_in_wrong_colours`, and `srt_camera_airs_what_it_was_sent` with `--fields` and `--sd`.

**Cost.** ffmpeg starts again when an untagged call first becomes HD. HEVC's fields are scaled and not woven, so a still picture has half its lines' detail. Other codecs' headers are not read.
