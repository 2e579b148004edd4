# The hand-off garbled a loud level of 16 channels

**Found by** the clients' test, with noise that swelled.

**Cause.** A frame of that AAC can pass 8,191 bytes. ADTS has 13 bits for its length, so it can no more state that [than LATM](bug-hand-off-channels-and-rgb.md).

**Fix.** 16 channels go as Opus in Matroska, as do 9 to 15 and over 16. A lower bitrate was set aside: it bounds the mean, and not each frame.

**Test.** `HandOff.SixteenChannelsDoNotGoAsAac*`.

**Cost.** A stream with such a level is no longer MPEG-TS.
