"""A retry of an acknowledged take, within 30 s, gets `unknown` once `fps` has gone down. --control raises the rate."""
import time

from clock_rig import EDGE
from record_rig import CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

ROUTERS = routers("a")
def text(fps="50"): return show_text(EDGE + ROUTERS, [production("p", ROUTERS)], fps=fps)


with Plant(text()) as plant:
    plant.found(*EDGE, *ROUTERS)
    take, began = {"changes": {"p/out0": ["v/cam1"]}, "sender": "panel", "sequence": 1, "pressed_frame": frame_now()}, time.monotonic()
    if plant.call("/v1/takes", take)[1].get("result") != "ack":
        give_up("the take was not acknowledged")
    plant.apply(text("60" if CONTROL else "25"), "--restart"), time.sleep(4)
    if not wait_for(plant.is_live, 12):
        give_up("the show did not come back")
    answer = plant.call("/v1/takes", take)[1]
    expect(f"ack, {time.monotonic() - began:.0f} s after the press", answer, answer.get("result") == "ack")
    finish()
