# A search was called whole, though the routers had missed a whole run

**Found by** reading. [An earlier mend](bug-lost-disks-end-a-doubt.md) left two cases: disk images that are put back in place, and a second order under a catalogue that is then lost.

**Cause.** In both, no router knows that a volume ever existed, and the numbers show no gap. Only a desk knows. Its note of answers had the volume, but was compared only with volumes that the routers knew.
Its note of volumes was renewed once an hour, and the next volume on the same routers replaced the last.

**Fix.** A desk notes a volume at the first answer that it has from it. It forgets one only when the routers show that they know it, or when it expires. A search doubts the time up to the end of any that they lack.

**Cost.** One more save at a desk for each generation. No answer waits for it. A lost run in which only previews were answered puts the log in doubt too.

**Left.** A desk that had no answer from that run, and did not ask in it, cannot tell, and calls the search whole. With the routers' disks put back, it holds the same bytes as if the run had never been.
Desks do not ask each other.

**A wrong guess.** The first test put back only the production's three routers, and passed without the fix. The spares had heard of the run, and said so. It takes every router's disk.

**Test.** `OldDisks.OfAllThreeLeaveTheLogInDoubtThough*` plays the first case. The second has none of its own.
