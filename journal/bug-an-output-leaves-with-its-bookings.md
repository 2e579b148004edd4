# An output that was renamed off air lost its bookings and lock

**Found by** the storage test. With all routers stopped, an output was renamed without `id`. Its bookings and lock went with no order, and the log had a row for a booking that never aired.
A booked camera that was renamed left a booking that could only freeze its output.

**Cause.** A start looked only at the outputs that the new file has, and only at their layers. A removed output stays in the state until two routers have declared, and the log followed it meanwhile.

**Fix.** `Losses` finds all that a file would cost, and the alarm names it. A salvo is a booking on each of its outputs, so it is covered too. The log passes over a booking that fell due after its output had gone.

An order cannot take a spoilt booking out of the state, since the three routers' files may differ. So each disk notes the sources that it has run without, and they hold up no later start.

**Tests.** `RemovedOutput.*` and `Custody.ABookedCameraThatHasGone*`.

**Cost.** One small record, while a booking is spoilt. If a power cut takes a booking's row from all three disks, and that start also removes its output, the row is not made again.

**Left.** A reload on air still removes an output with its bookings and lock.
