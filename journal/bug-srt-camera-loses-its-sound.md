# An SRT camera went silent, froze, or never aired

**Found by** the test of feeds. A change of the sound's format, or a gap of over 10 s, silenced the rest of the call. An empty sound track kept every picture off air. A new size froze the picture for a tenth of the call's age. Sound that the stream carried seconds early or late never aired.

**Cause.** One ffmpeg made AVI of both tracks, and the player counted frames and samples. ffmpeg waited for both tracks, closed jumps by its own guess, and padded from the call's start whenever it rebuilt its filters.

**Fix.** The sidecar splits the transport stream, and each track has an ffmpeg and a thread of its own. `EvenTime` closes jumps before ffmpeg sees them, and gives each decoded thing its timestamp back. Each picture takes the sound that has its timestamps, so nothing decides whether two tracks have jumped together. ffmpeg's `tee` writes a line of `framecrc` before each packet, so there is no container to read.

**Test.** `Decoding*`, on a clock of its own, and the cases `srt_camera_keeps_lip_sync`, `srt_camera_goes_silent_*`, `srt_camera_stays_silent_*` and `srt_camera_with_an_empty_*`. The case of the new size took two minutes of 1080p, so `Decoding.ANewSizeLateInACall*` has replaced it.

**Cost.** A second process for each camera with sound, and a checksum of each picture, which was not measured. A stream must have a program map. ffmpeg must be 5.1 or later.
