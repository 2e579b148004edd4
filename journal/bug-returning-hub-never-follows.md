# A hub that returned never followed a move to newly added routers

**Found by** the storage test. A hub lost power, and its production went on air on three routers that its old file lacked. It came back with the new file on disk,
and stayed on the old one. Its desk acknowledged takes that never aired, and a crashed gateway fed only the old routers.

**Cause.** [An earlier fix](bug-move-in-a-power-cut.md) let no old router follow such routers, since they may have begun afresh by mistake. Seen from the six routers, the two cases are alike.

**Fix.** The receivers tell them apart: the schedule that counts is the one that airs. A router or desk that asks about such a file also watches which file the production's receivers run,
which their probes already say. It follows once all run the new one, apart from any that have been silent for 2 s. Gateways then follow the old routers.

| also thought of | why not |
| --- | --- |
| Follow a schedule that began after the old one stopped | New machines that boot first after a power cut would drop the old schedule again. |
| Follow if one receiver, or the gateways, have gone over | One node that was started on the new file too early would draw a desk away from a show that is on air. |

**Test.** `EarlierRouters.FollowStrangersOnceTheirReceiverHas`.

**Cost.** A link to each such receiver, while a node is held on its last good file.

**Left.** A hub that returns with one of the production's receivers keeps its own schedule, and airs it there (`EarlierRouters.KnownBugFollowStrangersThough*`). Old routers that the new file drops cannot hear the receivers.
The desk then follows, but a crashed gateway waits until they are stopped.

The test of the core found that it does not follow if all its old receivers stay off: `EarlierRouters.KnownBugFollowStrangers*`. No fix has been tried.
Their silence cannot count as leaving, since receivers that are slow to return from a power cut are just as silent. New routers that had begun afresh would then displace the old schedule.
