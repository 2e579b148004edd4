"""p is live in hub a, and is to move to hub b, but the link between the two is down. The desk reaches both.

b's routers raise `start_needs_order`, though p runs. `framelock start p` then replaces the running schedule by an empty
one. --control has no move under way, and the same order does nothing."""
import time

from record_rig import CONTROL, expect, finish, routers, say
from seats_rig import cut_off, own_network
from tools_rig import Tools, production

own_network()
A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "c/desk", *A, *B, "c/r1"], "productions": [production("p", A)],
        "top": {"catalogue": {"routers": ["a/r1", "b/r1", "c/r1"]}}}
with Tools(show, "c/desk") as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), plant.book("p/o", "v/cam3")
    plant.call("/v1/locks", {"output": "p/o", "locked": True}), cut_off(A, B), time.sleep(4)
    if not CONTROL:
        show["productions"][0]["routers"] = B
        plant.must_change()
    time.sleep(8)
    before = plant.state("p/o")
    say("live:", plant.is_live(), [alarm for alarm in plant.alarms() if alarm[1] == "start_needs_order"][:1])
    say(plant.run("start", "p")), time.sleep(9), cut_off([], []), time.sleep(6)
    say({alarm[:2] for alarm in plant.alarms()})
    expect(before, plant.state("p/o"), plant.state("p/o") == before)
finish()
