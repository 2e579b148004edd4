"""Hub a loses power, and p and the catalogue are forced to hub b. There a file adds an output to p, which gets a booking.

Two of a's routers return, and reach the venue but not b. `framelock start q`, for a production that never left, passes for
a taking back (`is_taking_back`), and puts version 1's file in force as 2,000,001. The healthy p loses its output at once, and
its booking when the hubs meet. --control gives the same order by the API."""
import time

from record_rig import CONTROL, expect, finish, routers, say, wait_for
from seats_rig import cut_off, own_network
from tools_rig import Tools, production

own_network()
A, B = routers("a") + ["a/desk"], routers("b") + ["b/desk"]
show = {"nodes": ["v", "c/receiver", *A, *B], "productions": [production(name, A[:3], deliver=["c"]) for name in "pq"],
        "top": {"catalogue": {"routers": A[:3]}}}
with Tools(show, "b/desk") as plant:
    plant.found(*show["nodes"]), time.sleep(2), plant.end(*A), time.sleep(3)
    show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B[:3]
    plant.must_change("--force")
    show["productions"][0]["output"].append({"name": "x", "initial": "v/cam1"})
    plant.must_change(), plant.book("p/x", "v/cam3")
    cut_off(A, B), plant.start(*A[1:])
    plant.desk = "a/desk"
    wait_for(lambda: any(alarm[1:3] == ("start_needs_order", "q") for alarm in plant.alarms()), 20)
    say(plant.call("/v1/starts", {"production": "q"}) if CONTROL else plant.run("start", "q")), time.sleep(4)
    say("q is live:", plant.outputs()["q/o"]["live"])
    plant.desk = "b/desk"
    say("p/x:", plant.outputs()["p/x"]["air"])
    cut_off([], []), time.sleep(6)
    expect("p/x keeps its booking", (list(plant.outputs()), plant.state("p/x")), plant.state("p/x")["booked"] == [["v/cam3"]])
finish()
