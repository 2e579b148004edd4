# Interlace was handed on early, crashed, or was recorded as fields

**Found by** the test of feeds, and by the check of the code against its outside sources. Sound was a field early. 486 lines ended ffmpeg. A recording of 25i reached an editor as half-height 50p, with a wrong timecode.

**Cause.** Each field was a picture in Matroska, and `weave` gives a frame its second field's time. H.264 needs an even count of lines in each field.

**Fix.** Raw fields are woven before they are written, and marked so. Fields of JPEG XS share one time. Black makes up the lines.

**Test.** `interlaced_hand_off_has_sound_a_field_early`, `hand_off_of_486_lines_crashes_at_each_call` and `Files.OfInterlaced*`. H.264 of interlaced JPEG XS was not run, for want of a decoder.

**Cost.** One more copy of each interlaced frame. A program that wove recordings must stop.
