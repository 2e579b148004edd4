"""`apply --force --restart` moves p and the catalogue off a dead hub, with a file that also changes `fps`.

The desk restarts for the version before it has begun the catalogue's era, and `apply` takes that for success. So p stays
off air. A second run starts it, by a second order for the catalogue, after which no export is whole. --control keeps `fps`."""
import time

from record_rig import CONTROL, expect, finish, routers, wait_for
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", A)], "top": {"catalogue": {"routers": A}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), time.sleep(2), plant.end(*A), time.sleep(3)
    show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B
    show["fps"] = 50 if CONTROL else 25
    status, said = plant.change("--force", "--restart")
    expect("p is live", said, status == 0)
    if status:
        plant.must_change("--force", "--restart")
    plant.start(*A)
    wait_for(lambda: plant.export()[0] == 0, 30, 1)
    expect("a whole export, with every router back", status := plant.export()[0], status == 0)
finish()
