"""deploying.md "A node that is down takes the new version when it next reaches a router": b/desk is down, and version 2 removes it. Hub b is
switched off. Version 3 adds b/desk again. Hub b is switched on: b/r1, still on version 2 for a moment, tells b/desk that it is removed, and b/desk ends
with status 2, for good, though it is in the show. The uplink comes LATE (1) s after the boot; with LATE=0 it is a race.
 --control leaves b/r1 running through version 3."""
import os
import signal
import sys
import time

from known_rig import CONTROL, Plant, cut_off, expect, finish, own_namespaces, production, routers, show_text, wait_for

own_namespaces()
LATE = float(os.environ.get('LATE', 1))
NODES = ["v", *routers("a"), "a/receiver", "a/desk", "b/r1", "b/desk"]
def text(nodes): return show_text(nodes, [production("p", routers("a"), hub="a", survive="router", deliver=["a"], spares=[])], top={"catalogue": {"routers": routers("a"), "spares": []}})
with Plant(text(NODES)) as plant:
    plant.found(*NODES); time.sleep(2)
    if "--remembers" not in sys.argv: plant.end("b/desk", by=signal.SIGTERM)
    plant.apply(text(NODES[:-1])); time.sleep(1)
    if "--remembers" in sys.argv: wait_for(plant.nodes["b/desk"].poll, 15)  # It ran when it was removed.
    if not CONTROL: plant.end("b/r1", by=signal.SIGTERM)
    plant.apply(text(NODES))
    LATE and cut_off(NODES[-2:], NODES[:-2])
    plant.start(*["b/r1"] * (not CONTROL), "b/desk"); time.sleep(LATE); cut_off(); time.sleep(8)
    status = plant.nodes["b/desk"].poll()
    expect("b/desk runs", f"exit status {status}: {plant.log('b/desk').splitlines()[-1]}", status is None and plant.is_live("b/desk"))
finish()
