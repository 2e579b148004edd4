# The two legs of an idle inserter were never one sender

**Found by** the test of the engineer's tools, with the ST 2110 page's own file. The inserter sent only empty packets between cues. Its second leg was barred as another machine, and with the first network down, 0 of 10 cues aired.

**Cause.** Legs were matched only by a packet with a telling payload, since silence and empty data are the same from any sender.

**Fix.** For sound and data, 25 samples in a row with the same SSRC, sequence number, timestamp and payload on both legs also make one sender. That is about half a second.

**Cost.** Two idle channels of one device that share all those would pass for each other's legs, if one is sent to the wrong address. `LegTrust` parts them once they have differed for a second. That was already so for legs with a `sender`.

**Test.** `LegsOfAnIdleInserter.*`.
