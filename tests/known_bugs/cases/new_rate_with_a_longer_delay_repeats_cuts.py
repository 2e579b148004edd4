"""`apply --restart` lowers `fps` and raises `delay_ms`, amid quick takes. Cuts that have aired are made and logged again.

`retime` takes every cut after the new first tick for one to come, and the longer delay puts that tick in the past.
--control keeps the delay."""
import collections
import time

from record_rig import CONTROL, Commands, expect, finish, routers
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a")], "productions": [production("p", routers("a"))]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(1)
    desk = Commands(plant)
    for turn in range(200):
        desk.send("take", changes={"p/o": [f"v/cam{turn % 4 + 1}"]}, patience_ms=10000)
    show["fps"], show["productions"][0]["delay_ms"] = 25, 300 if CONTROL else 2000
    time.sleep(1), plant.must_change("--restart"), time.sleep(12), plant.be_live()
    status, rows = plant.export()
    counts = collections.Counter(row["sequence"] for row in rows if row["operator"])
    twice = sum(count > 1 for count in counts.values())
    expect("each take once", f"{twice} of {len(counts)} twice, and exit status {status}", not twice)
finish()
