# A salvo that a forced file had ended took effect after all

**Found by** the test of a chief engineer's work, in two ways. Both need a production whose routers are down for `apply --force-on`.

| how it showed | cause | fix |
| --- | --- | --- |
| The routers returned after the salvo's frame. One output was on the salvo's camera, and the other on its initial one. | A sweep ends only cuts that are still to come. The cuts before the salvo were also tidied away at the first tick. | A start notes a **dark spell** in which bookings fell due, and keeps the cuts before it for 20 s. A file from before the start then cuts each output to what it would have without the broken salvo. |
| A later file added a camera of the same name, and the whole salvo aired on it. | The routers adopt only the newest file, in which all fits. | The state has the turnover of the file that it adopted. `Adopt` lists the sources in use that are new since, and they are swept like any misfit. |

The second list is in `Adopt`, and not in `Review`, since a take of the new camera may come between the two.

**Test.** `SalvoOfADeadProduction.*`, and the mutants `half-a-salvo-outlasts-the-dark` and `a-booking-airs-on-a-later-camera`.

**Cost.** `Adopt` and the state gain members that read as zero in what earlier releases saved, so old ticks give what they gave.
The salvo is undone by a cut, so its other half is in force from the start until the routers have adopted the file. The log has the booking as `off_air`, and then a cut by `show file`.
