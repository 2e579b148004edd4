"""With one hub lost, a crash of one more router takes the production off air until someone gives an order.

The production has a router in each of three hubs. Hub c is lost, with its desk, and the show goes on. Then b/r1 is killed and
started at once on its own disk. a/r1 and a/desk never stop. Right, by docs/promises.md and docs/recovery.md: the output
repeats until two routers work together again, and comes back on the acknowledged camera. --control spares hub c's desk.
"""
import time

from record_rig import CONTROL, Air, Plant, expect, finish, give_up, production, show_text, wait_for

seats = ["a/r1", "b/r1", "c/r1"]
nodes = ["v", *seats, "a/receiver", "a/desk", "c/desk"]
with Air() as air, Plant(show_text(nodes, [production("p", seats, hub="a", survive="hub")])) as plant:
    plant.found(*nodes)
    time.sleep(3)
    plant.end("c/r1", *([] if CONTROL else ["c/desk"]))
    time.sleep(3)
    plant.cut("p/out0", "v/cam1")
    if not wait_for(lambda: air.showing() == "v/cam1", 5):
        give_up("the show did not outlive the hub")
    plant.end("b/r1")
    plant.start("b/r1")
    time.sleep(1)
    shown = wait_for(air.showing, 30)
    print([alarm for alarm in plant.alarms() if alarm[1] == "start_needs_order"][:1])
    expect("v/cam1 is back on air within 30 s", shown or "repeats", shown == "v/cam1")
finish()
