# An added level began early, and a cascade followed it too soon

**Found by** the test of sound and pictures.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new level aired 17 frames before the frame that `apply` printed. | A flow that the older file lacked was made by the newest. | It is silent until that frame, unless a take names it. Data likewise. | `added_level_starts_before_its_frame` |
| A level downstream lost a frame or two. | Each production chooses its own frame for a file, and downstream's was the earlier. | Downstream chooses one after the latest that upstream can. | `cascade_drops_out_as_upstream_adds_a_level` |
| A fade to silence differed downstream. | Silence has no samples, so the outgoing ones were not passed on with it. | At a cut it is passed on as zeros, with them. | `cascade_fades_to_silence_differently` |

**Not built.** Upstream could pass its first level on under the new level's name until that begins. A level that names the new one would then air another sound than its log says.

**Cost.** Such a file takes effect downstream about 4 s later. Its case waited a fixed 3 s, and now waits for the printed frame.
