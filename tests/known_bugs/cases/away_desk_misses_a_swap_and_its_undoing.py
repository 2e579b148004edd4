"""switching.md: a dated command means the names of its press. b/desk is cut off while a file swaps the names of two cameras, and another swaps them back.
A take from between the two reaches it once it has the last file, in which the names are as it knew them. It airs the other camera.
With --new-name the first file gives the camera a new name, and the second passes that on. --control swaps nothing."""
import sys
import threading
import time

from known_rig import CONTROL, Plant, cut_off, expect, finish, frame_now, give_up, own_namespaces, production, routers, show_text, wait_for

own_namespaces()
NAME = "goal" if "--new-name" in sys.argv and not CONTROL else "left"
BETWEEN, LAST = (["goal", "right"], ["left", "goal"]) if NAME == "goal" else (["left", "right"] if CONTROL else ["right", "left"], ["left", "right"])
NODES = ["v", *routers("a"), "a/receiver", "a/desk", "b/desk"]


def text(names, days):
    made = show_text(NODES, [production("p", routers("a"), hub="a", deliver=["a"])], top={"as_run_days": days})
    for n, name in enumerate(names, 1):
        made = made.replace(f'name = "cam{n}"', f'name = "{name}", id = "c{n}"')
    return made


def apply(names, version):
    plant.write(text(names, 30 + version))
    threading.Thread(target=plant.run, args=("apply", "--force", "show.toml"), daemon=True).start()
    wait_for(lambda: f"as version {version}" in plant.log("a/desk"), 20, 0.01) or give_up("the file was not applied")
    time.sleep(1.5)


with Plant(text(["left", "right"], 30)) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    wait_for(lambda: plant.is_live("b/desk"), 10) or give_up("b/desk does not follow the production")
    cut_off(["b/desk"], NODES[:-1])
    apply(BETWEEN, 2)
    take = {"changes": {"p/out0": [f"v/{NAME}"]}, "sender": "c", "sequence": 1, "patience_ms": 60000, "pressed_frame": frame_now()}
    apply(LAST, 3)
    cut_off()
    wait_for(lambda: "as version 3" in plant.log("b/desk") and plant.is_live("b/desk"), 20) or give_up("b/desk did not get the file")
    time.sleep(0.5)
    answer = plant.call("/v1/takes", take, "b/desk")[1]
    time.sleep(1)
    program = plant.outputs()["p/out0"]["program"]
    meant = "v/" + LAST[BETWEEN.index(NAME)]
    expect("the camera that had that name airs, or there is no cut", (answer, program), program == [meant if answer.get("result") == "ack" else "v/cam0"])
finish()
