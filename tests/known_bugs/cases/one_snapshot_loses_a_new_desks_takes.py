"""One rolled-back disk and a start on two lose a take, a booking and a lock, though the desk that answered them runs on its own disk.

a/r3 dies, and a/r1's disk is snapshotted. A second desk is added, and acknowledges the commands. The routers lose power,
a/r1 is put back, and it starts with a/r3. Neither has the version that names the new desk, so they do not ask it, and the old
desk's newer version does not stop them. Right: all is kept, or the start waits. With --control the old desk answers.
"""
import time

from known_rig import CONTROL, Air, Plant, finish, give_up, own_namespaces, production, routers, show_text, wait_for

own_namespaces()
seats = routers("a")
nodes, productions = ["v", *seats, "a/receiver", "a/desk"], [production("p", seats, hub="a")]
with Plant(show_text(nodes, productions)) as plant, Air() as air:
    plant.give_disks("a/r1")
    plant.found(*nodes)
    plant.settle(seats)
    plant.end("a/r3")
    time.sleep(1)
    plant.snapshot("a/r1")
    plant.apply(show_text([*nodes, "b/desk"], productions))
    plant.start("b/desk")
    if not wait_for(lambda: plant.is_live("b/desk"), 15):
        give_up("the new desk did not come up")
    done = plant.must_work("v/cam1", "v/cam2", desk="a/desk" if CONTROL else "b/desk")
    time.sleep(2)
    plant.cut_power("a/r1", "a/r2")
    plant.put_back("a/r1")
    time.sleep(2)
    plant.start("a/r1", "a/r3")
    plant.expect_kept_or_waiting("after the start on two", done, air)
finish()
