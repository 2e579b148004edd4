"""A salvo is booked on two outputs, and `apply --force` removes the camera of one. The other half airs alone.

docs/promises.md says that a salvo happens whole, and docs/internals/catalogue.md that such a booking is dropped. --control removes
a camera that is not booked."""
import time

from record_rig import CONTROL, expect, finish, frame_now, give_up, routers
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a")], "productions": [production("p", routers("a"), ("key", "fill"))]}
with Tools(show) as plant:
    plant.found(*show["nodes"])
    changes = {"p/key": ["v/cam2"], "p/fill": ["v/cam3" if CONTROL else "v/cam4"]}
    if (answer := plant.call("/v1/takes", {"changes": changes, "frame": frame_now() + 600})[1]).get("result") != "ack":
        give_up(answer)
    show["venue"] = {"cameras": 3}
    plant.must_change("--force"), time.sleep(15)
    cut = [row["output"] for row in plant.export()[1] if row["operator"] == "tester"]
    expect("both outputs cut, or neither", cut, len(cut) != 1)
finish()
