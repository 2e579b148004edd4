"""Two productions are moved to six routers of hub b, which is not up yet. The move waits, and the show stays on air in hub a.

`choose_timekeepers` goes by the file, so all five are now in b. A node that restarts never gets show time, and after a power
cut the whole show stays dark. --control moves both to the same three routers, which leaves two timekeepers in a."""
import time

from record_rig import CONTROL, expect, finish, routers, wait_for
from tools_rig import Tools, production

B = routers("b", 1, 2, 3, 4, 5, 6)
RUNNING = ["v", "a/receiver", "a/desk", *routers("a")]
show = {"nodes": RUNNING + B, "productions": [production(name, routers("a"), deliver=["a"]) for name in "pq"],
        "top": {"catalogue": {"routers": routers("a")}}}
with Tools(show) as plant:
    def is_on_air():
        return (plant.outputs().get("p/o", {}).get("air") or {}).get("state") == "on_air"

    plant.found(*RUNNING)
    show["productions"][0]["routers"], show["productions"][1]["routers"] = B[:3], B[:3] if CONTROL else B[3:]
    plant.must_change()
    for names in ["a/receiver"], RUNNING:
        plant.end(*names), time.sleep(2), plant.start(*names)
        is_back = wait_for(is_on_air, 15)
        expect(f"on air after a restart of {names}", {alarm[:2] for alarm in plant.alarms() if "clock" in alarm[1]}, is_back)
finish()
