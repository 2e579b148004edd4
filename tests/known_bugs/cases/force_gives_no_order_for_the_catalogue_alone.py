"""A dead hub had the catalogue, and one seat of p. `apply --force` moves both, and prints that the catalogue gets an order.

It gives none, since no production is stranded, and ends with "Unknown" each time. --control adds --start-catalogue."""
import time

from record_rig import CONTROL, expect, finish, routers
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", ["b/r1", "b/r2", "a/r3"])],
        "top": {"catalogue": {"routers": A}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(2), plant.end(*A), time.sleep(3)
    show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B
    status, said = plant.change("--force", *["--start-catalogue"] * CONTROL)
    expect("it is applied", said, status == 0)
finish()
