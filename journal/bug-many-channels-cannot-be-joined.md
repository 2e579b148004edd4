# A hand-off of over 8 channels cannot be joined midway (open)

**Found by** reading the code. Such a level goes as one track of Opus in Matroska, whose header comes once in each call. A taker always gets it, but a reader behind the taker's relay does not.

**What was tried,** with 12 channels, and FFmpeg 5.1 as the reader:

| way | result |
| --- | --- |
| Opus in MPEG-TS | FFmpeg 5.1 and 9.0 cannot describe the track, and nothing is decoded |
| AAC, ST 302 or E-AC-3 in MPEG-TS | the encoders refuse the count, or mix it down to six |
| Matroska with its header repeated | the reader gives up unless the header is its first bytes |

Tracks of 8 channels would fit MPEG-TS. But the released manual says that each level is one track, and a taker that follows it would lose channels 9 and up with no error.
An engineer can have that stream today, by spreading the channels over levels of 8.

**Test.** `HandOff.KnownBug*`, expected to fail.
