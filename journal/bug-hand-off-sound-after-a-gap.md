# After a long gap, a hand-off's taker has the sound seconds late

**Found by** the test of hand-offs and recordings. A receiver was killed and was back in 12 s. ffmpeg at the taker then had the sound 12 s late, with no alarm. A gap of 3 s was right.

**Cause.** The encoder fills the gap with silence, so only the picture's timestamps jump. They are true, but ffmpeg closes a jump of over 10 s.

**Still open.** No fix was tried. The encoder could be started again at such a gap, as for a new coding, so that both tracks jump.

**Test.** `hand_off_sound_is_seconds_late_after_a_gap`, which is expected to fail.
