"""p and the catalogue are forced off a hub that is cut off. The new hub is lost, and `framelock start` takes p back.

The gateway and receiver keep version 1,000,001, so they take none of the old hub's later versions. `apply` says that
they have them, and a take of a camera that it adds freezes the output. --control makes no forced move."""
import time

from record_rig import CONTROL, expect, finish, routers, say
from seats_rig import cut_off, own_network
from tools_rig import Tools, production

own_network()
A, B, EDGE = routers("a") + ["a/desk"], routers("b") + ["b/desk"], ["v", "c/receiver"]
show = {"nodes": EDGE + A + B, "productions": [production("p", A[:3], deliver=["c"])], "top": {"catalogue": {"routers": A[:3]}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), time.sleep(2)
    cut_off(A, B + EDGE), time.sleep(3)
    if not CONTROL:
        plant.desk = "b/desk"
        show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B[:3]
        plant.must_change("--force"), plant.be_live(), plant.cut("p/o", "v/cam3"), time.sleep(2)
    plant.end(*B), cut_off([], []), time.sleep(4)
    plant.desk = "a/desk"
    plant.must("start", "p")
    show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = A[:3]
    show["nodes"], show["venue"] = EDGE + A, {"cameras": 5}
    say(said := plant.must_change())
    plant.cut("p/o", "v/cam5"), time.sleep(5)
    versions = {node: int(value) for node, _, value in plant.metric("show_version")}
    say(plant.outputs()["p/o"]["air"], {alarm[:2] for alarm in plant.alarms()})
    expect("one version, if all nodes have it", versions, "All 6 nodes have it" not in said or len(set(versions.values())) == 1)
finish()
