"""Hub a loses power, p is forced to hub b, b is lost for good, and a comes back. No order starts p there.

docs/moves.md: "If the new hub is then lost, `framelock start` takes the production back." The receiver knows of b's era,
which bars a's start, and an order outranks that era only at routers that vote. --control makes no forced move."""
import time

from record_rig import CONTROL, expect, finish, routers, say, wait_for
from tools_rig import Tools, production

A, B = routers("a") + ["a/desk"], routers("b") + ["b/desk"]
show = {"nodes": ["v", "c/receiver", *A, *B], "productions": [production("p", A[:3], deliver=["c"])],
        "top": {"catalogue": {"routers": A[:3]}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), time.sleep(2)
    plant.end(*A), time.sleep(3)
    if not CONTROL:
        plant.desk = "b/desk"
        show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B[:3]
        plant.must_change("--force"), plant.be_live(), plant.cut("p/o", "v/cam3"), time.sleep(2)
    plant.end(*B), plant.start(*A)
    plant.desk = "a/desk"
    for _ in range(3):
        if not wait_for(plant.is_live, 8):
            say(plant.run("start", "p"))
    expect("p is live, after three orders at most", plant.is_live(), plant.is_live())
finish()
