"""A salvo happens whole or not at all. out1 follows out0. A salvo is booked: out0 to cam1, out2 to cam3. One forced file removes cam3 and
ends the following. The salvo is called off on out0 and out2, but still cuts out1. --control leaves out1 following."""
import time

from known_rig import CONTROL, Air, Plant, expect, finish, frame_now, give_up, production, routers, show_text

NODES = ["v", *routers("a"), "a/receiver", "a/desk"]


def text(cameras, follows):
    keys = production("p", routers("a"), (0, 1, 2))
    if follows:
        del keys["output"][1]["initial"]
        keys["output"][1]["follows"] = "out0"
    return show_text(NODES, [keys], cameras)


with Air() as air, Plant(text(4, True)) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    answer = plant.order("/v1/takes", {"changes": {"p/out0": ["v/cam1"], "p/out2": ["v/cam3"]}, "frame": frame_now() + 250})
    if answer.get("result") != "ack":
        give_up(answer)
    plant.apply(text(3, CONTROL), "--force")
    time.sleep(7)
    shown = [air.showing(n) for n in range(3)]
    expect("no output is cut by the salvo", shown, shown == ["v/cam0"] * 3)
finish()
