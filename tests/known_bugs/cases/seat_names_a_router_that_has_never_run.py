"""A file replaces a/r3 by a/r4, which is never started. The desk's metric `seat` names a/r4 at once.

docs/moves.md has operators read `seat` to know that a move has ended. --control leaves a/r3 in the file."""
import time

from record_rig import CONTROL, expect, finish, routers
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a")], "productions": [production("p", routers("a"))]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(2)
    show["nodes"][-1:] = ["a/r3"] * CONTROL + ["a/r4"]
    show["productions"][0]["routers"] = routers("a", 1, 2, 4)
    plant.must_change(), time.sleep(5)
    expect("a/r4 has no seat", plant.seats()["p"], "a/r4" not in plant.seats()["p"])
finish()
