"""A running router is removed from the show, and a later file adds it again. It exits with 2 at every start.

Its store has the version that removed it, and `NodeShow::meet` takes that. --control stops it before it is removed."""
import signal
import time

from record_rig import CONTROL, expect, finish, give_up, routers
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a", 1, 2, 3, 4)], "productions": [production("p", routers("a", 1, 2, 4))]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(2)
    if CONTROL:
        plant.end("a/r4", by=signal.SIGTERM)
    show["productions"][0]["routers"] = routers("a")
    show["nodes"].pop(), plant.must_change(), time.sleep(3)
    if not CONTROL and plant.nodes["a/r4"].poll() is None:
        give_up("it did not hear of its removal")
    show["nodes"].append("a/r4"), plant.must_change(), plant.install("a/r4")
    statuses = []
    while len(statuses) < 3 and None not in statuses:
        plant.start("a/r4"), time.sleep(4), statuses.append(plant.nodes["a/r4"].poll())
    expect("it runs", (statuses, plant.log("a/r4").splitlines()[-1]), None in statuses)
finish()
