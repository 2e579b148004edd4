# A frame of data was closed before its last packet

**Found by** the connectors' second test. The first cue that a gateway heard lost a packet if two swapped places. An inserter that marked
every packet lost data in half its frames.

**Cause.** A marked packet with no known hole before it ended the frame.

**Fix.** A sender's first frame waits a period, since nothing says where it begins. A sender that goes on after its marker is no longer
believed, and its frames end at the next frame or after a period. If its first frame had one packet, the first longer frame still loses its
rest.

**Test.** `DataIn.TheVeryFirstCueIsWholeThoughItsPacketsSwap` and `DataIn.AnInserterMayMarkEveryPacket`.

**Cost.** Those frames go on a period later.
