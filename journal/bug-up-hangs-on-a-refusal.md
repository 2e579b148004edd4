# A refused reload hung `up` on a hung disk

**Found by** the test of the operator's tools.

**How it showed.** With `stores/` frozen, a reload with a typo raised no `show_refused`, and `up` took no later reload.

**Cause.** `up` wrote each node's note of the cause on its only thread. A node removes that note on the thread that reloads, and a frozen disk holds up even the removal of a file that is not there.

**Fix.** `up` writes through a `PatientSaver`. After a note that takes 3 s it writes no more, and sends another signal, at which a node raises the alarm without going to the disk.
A disk that hangs between a note's write and its removal still holds up that node's reloads.

**Test.** `LiveUp.TakesAReloadAfterItHasRefusedOneOnAHungDisk`.

**Cost.** On a hung disk the alarm comes 3 s late, and lacks the cause.

**Left.** `up` learns from the routers' notes that they have taken a file which drops a source. So on a hung disk it starts and stops that file's nodes only when the disk returns.
No mend was built. `up` cannot go ahead unasked, since a file that the routers refuse would then stop a gateway that is on air. It needs a way to hear from its nodes that is not the disk.
The case `up_starts_no_added_node_on_a_hung_disk` shows it.
