"""A take on a leader cuts its follower to a dead camera that nobody named, with no warning, and the follower freezes.

Both have two layers, and the leader has a fallback. The follower is on cameras of its own when the camera on the leader's
second layer dies, and the leader falls back. Then the leader's first layer is taken. Right, by docs/followers.md: "the
follower gets all that its leader then shows, even in layers that the take leaves".
--recovered gives both the fallback, and brings the camera back before the take: the two then air different cameras for good.
With --control no camera dies, and an operator makes the fallback's cut.
"""
import sys
import time

from record_rig import CONTROL, FORMAT, MONITOR, Air, Plant, expect, finish, give_up, production, routers, show_text, wait_for

RECOVERED = "--recovered" in sys.argv


def output(name, first, **more):
    return {"name": name, "format": FORMAT, "layers": 2, **more,
            "rtp": {"to": [f"127.0.0.1:{MONITOR + 2 * n}" for n in (first, first + 1)]}}


fallback = {"fallback": ["v/cam2"], "fallback_after_ms": 1000}
split = production("p", routers("a")) | {"output": [output("main", 0, initial=["v/cam0", "v/cam3"], **fallback),
                                                    output("clean", 2, follows="main", **(fallback if RECOVERED else {}))]}
nodes = ["v", *routers("a"), "a/receiver", "a/desk"]
with Air() as air, Plant(show_text(nodes, [split])) as plant:
    plant.found(*nodes)
    time.sleep(2)
    if plant.call("/v1/takes", {"changes": {"p/clean": ["v/cam0", "v/cam0"]}})[1].get("result") != "ack":
        give_up("the follower could not be cut")
    if CONTROL:
        plant.call("/v1/takes", {"changes": {"p/main": [None, "v/cam2"]}})
    else:
        air.cameras = 3
    if not wait_for(lambda: air.showing(1) == "v/cam2", 25):
        give_up("the leader did not fall back")
    if RECOVERED:
        air.cameras = 4
    time.sleep(2)
    print("the take:", plant.call("/v1/takes", {"changes": {"p/main": ["v/cam1", None]}})[1])
    time.sleep(5)
    shown = [wait_for(lambda: air.showing(n), 2) or "repeats" for n in range(4)]
    print({name: (each["program"], each["air"]) for name, each in plant.outputs().items()})
    expect(f"the follower airs what its leader does, {shown[:2]}", shown[2:], shown[:2] == shown[2:] == ["v/cam1", "v/cam2"])
finish()
