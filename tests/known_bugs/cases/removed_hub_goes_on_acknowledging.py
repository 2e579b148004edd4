"""`apply --force` moves p to hub b and removes hub a, which is healthy. The others shut a out before it has the version.

So a's routers go on, and its desk calls p live and acknowledges takes that never air. --control leaves a in the file."""
import time

from record_rig import CONTROL, expect, finish, routers, say
from tools_rig import Tools, production

A, B = routers("a") + ["a/desk"], routers("b") + ["b/desk"]
show = {"nodes": ["v", "c/receiver", *B, *A], "productions": [production("p", A[:3], deliver=["c"])],
        "top": {"catalogue": {"routers": B[:3]}}}
with Tools(show, "b/desk") as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), time.sleep(3)
    show["productions"][0]["routers"] = B[:3]
    show["nodes"] = ["v", "c/receiver", *B] + A * CONTROL
    say(plant.must_change("--force", "--restart")), time.sleep(15)
    say("exit statuses:", {name: plant.nodes[name].poll() for name in A})
    answer = plant.call("/v1/takes", {"changes": {"p/o": ["v/cam3"]}}, desk="a/desk")[1]
    time.sleep(2)
    program = plant.state("p/o")["program"]
    expect("no ack, or v/cam3 on air", (answer, program), answer.get("result") != "ack" or program == ["v/cam3"])
finish()
