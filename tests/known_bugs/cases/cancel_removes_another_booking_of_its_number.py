"""A cancel of one booking also removes another, on another output and frame, and is acknowledged.

A rundown program numbers its commands from 1 at each run, as docs/switching.md allows after a pause of 30 s. Each of two
runs books a cut. An operator cancels the second run's booking as the console's Cancel button does, by sender and sequence.
Right: the first run's booking airs, or else the cancel or the second booking is refused. --control goes on numbering.
"""
import time

from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, production, routers, show_text, wait_for

nodes = ["v", *routers("a"), "a/receiver", "a/desk"]
with Air() as air, Plant(show_text(nodes, [production("p", routers("a"), (0, 1))])) as plant:
    plant.found(*nodes)
    first = plant.cut("p/out0", "v/cam1", frame=frame_now() + 40 * 50, sender="rundown", sequence=1, pressed_frame=frame_now())
    time.sleep(32)
    second = plant.call("/v1/takes", {"changes": {"p/out1": ["v/cam2"]}, "frame": frame_now() + 3600 * 50, "sender": "rundown",
                                      "sequence": 2 if CONTROL else 1, "pressed_frame": frame_now()})[1]
    print("the second booking:", second)
    if second["result"] == "ack":
        booking = {key: second[key] for key in ("sender", "sequence")}
        print("its cancel:", plant.call("/v1/cancels", {"production": "p", "booking": booking})[1])
    wait_for(lambda: frame_now() > first + 75, 20)
    shown = wait_for(air.showing, 5)
    expect("p/out0 airs its own booking of v/cam1", shown, shown == "v/cam1")
finish()
