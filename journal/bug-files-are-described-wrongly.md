# Files and streams were described wrongly

**Found by** the check of the code against its outside sources. Standard definition was 5:4, H.264 stated 21998/367 for 59.94, Matroska lacked four required fields, and a leap of the PCR had no flag.

**Cause.** The writers had only what ffmpeg needs.

**Fix.** Each is stated. x264 is told the rate, and a recording has it in a tag, since ffmpeg makes of any `DefaultDuration` a fraction with terms up to 30,000.

**Test.** `ReadByFfmpeg.TheRateAndTheShape*`, `Tr07.ALeap*` and `Files.OfInterlaced*`.

**Cost.** No format says whether standard definition is 16:9, so it is marked 4:3.

**Wrong guess.** That a file could leave `DefaultDuration` out, and ffmpeg find the rate from its timestamps. With few frames in what it probes, it finds no usable rate. An old test of a short file showed that.
