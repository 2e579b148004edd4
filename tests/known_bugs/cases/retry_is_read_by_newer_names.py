"""promises.md: every retry gets the first answer. Two takes are acknowledged, and a file then swaps the name of one's camera and renames the other's.
Their retries have a date after that file, as when a desk that had yet to get it read the first tries. One is `refused`, and the other gets 400.
With --undated they have no date, and come as soon as the desk has the file. --control changes no name."""
import sys
import threading
import time

from known_rig import CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

NODES = ["v", *routers("a"), "a/receiver", "a/desk"]


def text(names, days):
    made = show_text(NODES, [production("p", routers("a"))], top={"as_run_days": days})
    for n, name in enumerate(names, 1):
        made = made.replace(f'name = "cam{n}"', f'name = "{name}", id = "c{n}"')
    return made


with Plant(text(["left", "right", "wide"], 30)) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    takes = [{"changes": {"p/out0": [name]}, "sender": "c", "sequence": n, "patience_ms": 5000} for n, name in enumerate(["v/left", "v/wide"], 1)]
    firsts = [plant.call("/v1/takes", take)[1] for take in takes]
    if any(first.get("result") != "ack" for first in firsts):
        give_up(firsts)
    plant.write(text(["left", "right", "wide"] if CONTROL else ["right", "left", "goal"], 31))
    threading.Thread(target=plant.run, args=("apply", "--force", "show.toml"), daemon=True).start()
    wait_for(lambda: "as version 2" in plant.log("a/desk"), 20, 0.01) or give_up("the file was not applied")
    time.sleep(0.3)
    for take, first in zip(takes, firsts):
        again = plant.call("/v1/takes", take if "--undated" in sys.argv else take | {"pressed_frame": frame_now()})[1]
        expect("the first answer", again, (again.get("result"), again.get("frame")) == ("ack", first["frame"]))
finish()
