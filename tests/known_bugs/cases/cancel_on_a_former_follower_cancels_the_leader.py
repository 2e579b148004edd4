"""Cancelling an output's own booking takes the booking off its former leader too.

p/out1 follows p/out0, which has a booking. A file takes `follows` away, so p/out1 "keeps them as its own" (docs/followers.md).
Its operator clears it with a cancel that names p/out1 and the frame. Right: p/out0's booking, which named no other output
and which nobody cancelled, airs. --control makes the two bookings after the edit.
"""
from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, production, routers, show_text, wait_for

nodes = ["v", *routers("a"), "a/receiver", "a/desk"]
apart, together = (production("p", routers("a"), (0, 1)) for _ in range(2))
del together["output"][1]["initial"]
together["output"][1]["follows"] = "out0"
with Air() as air, Plant(show_text(nodes, [together])) as plant:
    plant.found(*nodes)
    frame = frame_now() + 10 * 50
    if not CONTROL:
        plant.cut("p/out0", "v/cam1", frame=frame)
    plant.apply(show_text(nodes, [apart]))
    for output in ("p/out0", "p/out1") if CONTROL else ():
        plant.cut(output, "v/cam1", frame=frame)
    print(plant.must("cancel", "p/out1", "--frame", str(frame)))
    wait_for(lambda: frame_now() > frame + 75, 20)
    shown = [wait_for(lambda: air.showing(n), 5) for n in (0, 1)]
    expect("p/out0 airs its booking of v/cam1, and p/out1 stays on v/cam0", shown, shown == ["v/cam1", "v/cam0"])
finish()
