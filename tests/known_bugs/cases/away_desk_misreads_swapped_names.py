"""switching.md: a dated command means the names of its press, and a refusal has changed nothing. b/desk is cut off while a file swaps the names of two
cameras. A take from after the swap is acknowledged at a/desk, and retried at b/desk just before its link returns. There it is `refused`, though it aired.
--fresh sends it to b/desk alone, which airs the other camera. --undated, with that, leaves its date out.
With --fresh --restart the routers restart in turn after the swap, and so forget the old names. --control swaps nothing."""
import sys
import threading
import time

from known_rig import (CONTROL, Air, Plant, cut_off, expect, finish, frame_now, give_up, own_namespaces, production, routers, show_text,
                       wait_for)

own_namespaces()
NODES = ["v", *routers("a"), "a/receiver", "a/desk", "b/desk"]


def text(names, days):
    made = show_text(NODES, [production("p", routers("a"), hub="a", deliver=["a"])], top={"as_run_days": days})
    for n, name in enumerate(names, 1):
        made = made.replace(f'name = "cam{n}"', f'name = "{name}", id = "c{n}"')
    return made


with Air(), Plant(text(["left", "right"], 30)) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    wait_for(lambda: plant.is_live("b/desk"), 10) or give_up("b/desk does not follow the production")
    plant.write(text(["left", "right"] if CONTROL else ["right", "left"], 31))
    cut_off(["b/desk"], NODES[:-1])
    threading.Thread(target=plant.run, args=("apply", "show.toml"), daemon=True).start()
    wait_for(lambda: all("as version 2" in plant.log(name) for name in ["a/desk", *routers("a")]), 10, 0.01) or give_up("the file was not applied")
    time.sleep(0.2)
    for name in routers("a") * ("--restart" in sys.argv):
        plant.end(name)
        plant.start(name)
        time.sleep(1)
        plant.settle(routers("a"))
    take = {"changes": {"p/out0": ["v/left"]}, "sender": "c", "sequence": 1, "patience_ms": 5000}
    take |= {} if "--undated" in sys.argv else {"pressed_frame": frame_now()}
    first = None if "--fresh" in sys.argv else plant.call("/v1/takes", take)[1]
    if first and first.get("result") != "ack":
        give_up(first)
    threading.Timer(0.2, cut_off).start()
    again = plant.call("/v1/takes", take, "b/desk")[1]
    time.sleep(2)
    program = plant.outputs()["p/out0"]["program"]
    if first:
        expect("the first answer, or unknown", again, again.get("result") == "unknown" or again.get("frame") == first["frame"])
    else:
        expect("v/left airs, or there is no cut", (again, program), program == ["v/left" if again.get("result") == "ack" else "v/cam0"]
               or (again.get("result") == "unknown" and program == ["v/left"]))
finish()
