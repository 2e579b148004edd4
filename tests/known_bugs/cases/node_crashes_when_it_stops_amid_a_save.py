"""A desk's disk hangs for 3 s, just as a version arrives that restarts it (`apply --restart`), or as it is stopped (--stop). When the save ends, its
callback goes to a node that no longer exists, and the process dies of SIGSEGV. --control has no hang."""
import os
import sys
import threading
import time

from known_rig import CONTROL, Plant, expect, finish, own_namespaces, production, routers, show_text

own_namespaces()
NODE = os.environ.get("NODE", "b/desk")
NODES = ["v", *routers("a"), "a/receiver", "a/desk", "b/desk"]
def text(fps, cameras=4): return show_text(NODES, [production("p", routers("a"))], cameras, fps=fps)
with Plant(text("50")) as plant:
    plant.give_disks(NODE); plant.found(*NODES); time.sleep(2)
    if not CONTROL: plant.hang(NODE)
    if "--stop" in sys.argv: plant.apply(text("50", 5)); plant.nodes[NODE].terminate()
    else: plant.write(text("25")); threading.Thread(target=plant.run, args=("apply", "show.toml", "--restart"), daemon=True).start()
    time.sleep(3); plant.thaw(*plant.hung); time.sleep(4)
    status = plant.nodes[NODE].poll()
    expect("no signal ends it", f"exit status {status}", status in (None, 0))
finish()
