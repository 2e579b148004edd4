"""CHANGELOG.md: a retry gets its first answer after a new rate. One that is dated by `pressed_ms` gets `unknown`. --control dates it by `pressed_frame`."""
import time

from known_rig import CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

NODES = ["v", *routers("a"), "a/receiver", "a/desk"]


def text(fps):
    return show_text(NODES, [production("p", routers("a"))], fps=fps)


with Plant(text("50")) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    take = {"changes": {"p/out0": ["v/cam1"]}, "sender": "c", "sequence": 1, "patience_ms": 5000}
    take |= {"pressed_frame": frame_now()} if CONTROL else {"pressed_ms": int((time.time() + 37) * 1000)}
    first = plant.call("/v1/takes", take)[1]
    if first.get("result") != "ack":
        give_up(first)
    plant.apply(text("25"), "--restart")
    time.sleep(4)
    wait_for(plant.is_live, 12) or give_up("the show did not come back")
    again = plant.call("/v1/takes", take)[1]
    expect(first, again, again.get("result") == "ack")
finish()
