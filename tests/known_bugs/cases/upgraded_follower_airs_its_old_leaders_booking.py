"""After the upgrade from 4.0.0, a follower's bookings no longer count as its leader's.

Two cuts are booked on p/out0, which p/out2 follows, and the show is upgraded. The follower is locked, and another operator
cancels one. Then it is unlocked and given the leader p/out1. Right, by docs/followers.md: the cancel is obeyed, "locked or
not", and the follower gives up its old leader's other booking. RELEASED_4 must name the program of 4.0.0.
--control runs this program before the restart too.
"""
import os
import signal

import record_rig
from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

nodes, new = ["v", *routers("a"), "a/receiver", "a/desk"], record_rig.BINARY
if not CONTROL:
    record_rig.BINARY = os.environ.get("RELEASED_4") or give_up("RELEASED_4 must name the program of 4.0.0")


def text(leader):
    made = production("p", routers("a"), (0, 1, 2))
    del made["output"][2]["initial"]
    made["output"][2]["follows"] = leader
    return show_text(nodes, [made])


with Air() as air, Plant(text("out0")) as plant:
    other = "fl_" + plant.must("token", "add", "other", "--production", "p").split("fl_")[1].split()[0]
    plant.found(*nodes)
    near, far = (plant.cut("p/out0", "v/cam1", frame=frame_now() + 50 * seconds) for seconds in (20, 3600))
    plant.end(by=signal.SIGTERM)
    record_rig.BINARY = new
    plant.must("secrets", "show.toml")
    for node in nodes:
        plant.install(node)
    plant.start(*nodes)
    if not wait_for(plant.is_live, 10):
        give_up("the show did not come back")
    plant.must("lock", "p/out2")
    answer = plant.call("/v1/cancels", {"output": "p/out0", "frame": far}, token=other)[1]
    expect("the leader's booking can be cancelled", answer, answer.get("result") == "ack")
    plant.must("unlock", "p/out2")
    plant.apply(text("out1"))
    if frame_now() > near - 100:
        give_up("the edit came too late")
    wait_for(lambda: frame_now() > near + 75, 25)
    shown = [wait_for(lambda: air.showing(n), 5) for n in range(3)]
    expect("only p/out0 cuts to v/cam1", shown, shown == ["v/cam1", "v/cam0", "v/cam0"])
finish()
