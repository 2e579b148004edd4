# Lost disks ended the log's doubt

**Found by** [the check of the agreed show](agreed-show-check.md), and by reading. After an order, a search was in doubt only until the old routers had been heard. It was then called whole without their cuts.

The rule is now that a doubt ends only on evidence, and never because none can come.

| hole | why it was there | mend |
| --- | --- | --- |
| A volume ended once all three routers were out of it, on whatever disks, or had left the file | "It gets no more rows" and "its last row is known" were one flag | The first only bounds the doubt in time. The second takes two routers on their own disks |
| A restored backup counted as a router's own disk | The note that it took part was copied with it | A store that finds itself a copy drops the records under `original/` |
| Any earlier volume passed for the one before an order, so a stay between two orders could vanish | A volume did not know its era | It does, and the era just before must be known |
| A desk dropped a volume that it had seen, once two of its routers knew nothing of it | Emptied stores used to mean a new show. Show ids now say that | The desk goes on doubting |
| The doubt expired with the last known row, though the order came days later | It was meant for doubts with no end | Only those do |

The last two were found by reading, and have no test of their own.

**A false doubt.** A production that was first added after an order for the catalogue had an era that looked ordered, so every search of its whole log was a 503. The first number in each of the catalogue's eras is now kept for first starts.

**Wrong guess.** Two tests of empty disks passed before the mend. A router that no longer holds a production hears only of its newest volume, so it ended nothing until the production moved back. And the new routers probably
had heard of a first row that nobody held, which is a doubt by itself.

**Tests.** `MovesOffAir.ByAnOrderLeaveTheLog*`, `MovesBetweenHubs.ByOrdersToAndFro*` and `Eras.AProductionThatIsAddedAfter*`. `ErasWithSpares.TheLogStays*` passes with the first mend undone too.

**Cost.** After two lost disks, an export of everything needs `partial=1` until that time expires. So it does after an era that never ran, which looks like one whose routers are lost.

**Left.** A disk image that is put back in place shows no sign of it, here as [in the schedule](../docs/internals/schedule.md#cold-starts). A second order under a catalogue that was then lost with its routers leaves no gap in the numbers, so only a desk can tell of it.
