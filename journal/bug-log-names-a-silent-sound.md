# The log named a sound that aired as silence

**Found by** the test of pictures and sound at the RTP edges.

**How it showed.** A stereo level followed its picture to a mono sound, and was silent, as documented. The log and `heard` named the sound. Its lamp was red too.

**Cause.** Each reader took what the router sends for what airs. The receiver silences what does not fit.

**Fix.** `heard_on` says what airs, channel by channel, and the log, the lamps and the API read it. The router still sends the unfit sound, so that the receiver's `sound_format` can say what came.
The formats are now part of what the log watches, so a file that makes a sound unfit gets a notice.

**Tests.** `Heard.TheLogNamesNo*`, `Heard.ASoundIsLitOnly*` and `Heard.TheLogIsToldWhenASoundCeasesToFit`. Each failed without the fix.

**Cost.** A change of any camera's sound format gives a notice to every output that follows cameras.
