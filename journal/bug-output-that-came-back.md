# An output that came back had no bookings in the log, or stayed dark

**Found by** the storage test, trying [the mend for removed outputs](bug-an-output-leaves-with-its-bookings.md), which had caused both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After new layers off air, or an output removed and put back, its bookings aired and were never logged. The export claimed to be whole. | A router noted at its start which outputs had gone, and never forgot. | It forgets one as soon as the file and the schedule both have it. | `RemovedOutput.HasItsBookingsLoggedOnceItIsBack` |
| The alarm said to put the file back. After that reload the production stayed dark. | A start was judged once for each roster. | A router that waits because of its file takes a new incarnation at a reload, as a restart would. | `RemovedOutput.ThatAReloadPutsBackNeedsNoOrder` |

Judging again under the same roster was set aside, since the first ticks on offer are as old as the wait. Renewing the incarnation would pass for an order.

**Cost.** None.

**Left.** An edit that removes a locked or booked output, and is on disk but not reloaded at a power cut, makes that start wait for an order. A reload would have taken it unasked.
