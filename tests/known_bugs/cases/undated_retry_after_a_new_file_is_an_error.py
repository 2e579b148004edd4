"""A retry with a sender and a sequence number, but no date, gets 400 for a take that was acknowledged and aired.

A file has taken the camera away between the two tries. Right, by docs/switching.md: an undated retry gets its answer for
30 s, and "a new show file does not change the answer, even if it takes away the command's camera". --control dates it.
"""
import time

from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, production, routers, show_text

nodes, productions = ["v", *routers("a"), "a/receiver", "a/desk"], [production("p", routers("a"))]
with Air(), Plant(show_text(nodes, productions)) as plant:
    plant.found(*nodes)
    named = {"sender": "automation", "sequence": 1} | ({"pressed_frame": frame_now()} if CONTROL else {})
    frame = plant.cut("p/out0", "v/cam3", **named)
    plant.cut("p/out0", "v/cam1", not_before=frame + 1)
    time.sleep(2)
    plant.apply(show_text(nodes, productions, cameras=3))
    status, answer = plant.call("/v1/takes", {"changes": {"p/out0": ["v/cam3"]}, **named})
    expect(f"ack on frame {frame}", f"{status} {answer}", answer.get("frame") == frame)
finish()
