# An added level began early, and a cascade followed it too soon

**Found by** the test of sound and pictures.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new level aired 17 frames before the frame that `apply` printed. | A flow that the older file lacked was made by the newest. | It is silent until that frame, unless a take names it. Data likewise. | `added_level_starts_before_its_frame` |
| A level downstream lost a frame or two. | Each production chooses its own frame for a file, and downstream's was the earlier. | Downstream chooses one after the latest that upstream can. | `cascade_drops_out_as_upstream_adds_a_level` |
| A fade to silence differed downstream. | Silence has no samples, so the outgoing ones were not passed on with it. | At a cut it is passed on as zeros, with them. | `cascade_fades_to_silence_differently` |

**Not built.** Upstream could pass its first level on under the new level's name until that begins. A level that names the new one would then air another sound than its log says.

**Cost.** Such a file takes effect downstream about 4 s later. Its case waited a fixed 3 s, and now waits for the printed frame.

## A cascade that changed its receivers

**Found by** the clients' test. A file delivered an upstream output to another hub instead, and the production downstream had four repeats.

**Cause.** The old receiver stops as it gets the version, and the new one lacks the frames that are under way. The check asked only that the new one was running.

**Fix.** `apply` refuses it, and says to deliver to both hubs first. That costs no frame. A move of the replicas is still let through, since the old hub may be dead.

**Test.** `cascade_repeats_when_its_receivers_change`, which follows that advice.

## Left: a removed level stops early

`removed_level_stops_before_its_frame` loses its last 21 frames. Replicas, receivers and their senders all drop a flow as they get the version, and each looks it up in the newest file.
All three would have to keep it, by the older file, until the replicas say that it has ended. That was read through, and not built.
