# A silent twin receiver outranked one with picture and sound

**Found by** the test of the console, in [an earlier mend](bug-one-destination-off.md).

**How it showed.** One twin had a destination switched off, and the other had no sound. The desk reported the output as silent, though the first twin's viewers had both.

**Cause.** Of two twins with a picture, the desk took the one with the better state. A destination that is off counts as `absent`, which is worse than `silent`, even when it is only in part.

**Fix.** A twin that is silent for all its viewers ranks below any other that has a picture.

**Test.** `AirOfTwins.IsThatOfOneWithADestinationOff*`, with each twin as the worse one. **Cost.** None.
