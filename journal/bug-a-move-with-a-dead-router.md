# A move beside a dead router costs frames (open)

**Found by** the test of the record, in 4 of 16 such moves.

**How it shows.** A production has routers in three hubs, and one that is a replica dies. A file moves it to one hub. Six outputs lose 26 frames in all, as the version arrives and before any seat changes.

**Cause.** As read, `choose_replicas` and `seat` deal the replicas anew from the new file. An output goes from a live and a dead router to the dead one and a third, which has none of its camera's frames yet.

**Why it is open.** No fix was built. The old replicas would have to go on until the version's frame, as they do for sound and stills, and receivers would have to take frames from both pairs meanwhile.

**Test.** The case `move_with_a_dead_router_costs_frames`, which is expected to fail.
