"""One of p's routers is down. A plain `apply` replaces another of them by a/r4, as it may while all three are up.

It is not refused, so that router stops, and p and the catalogue are left with one each. p is off air until the dead one
returns or orders are given. --control has all three up."""
import time

from record_rig import CONTROL, expect, finish, routers, say, wait_for
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a", 1, 2, 3, 4)], "productions": [production("p", routers("a"))]}
del show["productions"][0]["spares"]
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), time.sleep(3)
    if not CONTROL:
        plant.end("a/r1")
    time.sleep(4), plant.cut("p/o", "v/cam3")
    show["nodes"].remove("a/r3")
    show["productions"][0]["routers"] = routers("a", 1, 2, 4)
    say(*plant.change()), time.sleep(2)
    is_live = wait_for(plant.is_live, 45)
    expect("the file is refused, or p stays on air", plant.outputs()["p/o"]["air"], is_live)
finish()
