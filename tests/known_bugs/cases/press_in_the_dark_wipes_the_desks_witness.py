"""Step 12: a take that is pressed while the routers restart is answered `unknown`, and that makes the desk forget its earlier
answers. Routers' snapshots then start without an acknowledged take, booking and lock, with no alarm. --control presses nothing."""
import time

from known_rig import Air, CONTROL, Plant, finish, give_up, own_namespaces, production, routers, say, show_text
own_namespaces()
A = routers("a"); nodes = ["v", *A, "a/receiver", "a/desk"]
with Air() as air, Plant(show_text(nodes, [production("p", A)])) as plant:
    plant.give_disks(*A); plant.found(*nodes); plant.settle(A)
    plant.cut("p/out0", "v/cam1"); time.sleep(1)
    plant.snapshot(*A); time.sleep(1)
    done = plant.must_work("v/cam2", "v/cam3"); time.sleep(1)
    plant.cut_power(*A); plant.start(*A[:2])
    if not CONTROL: say("pressed in the dark:", plant.call("/v1/takes", {"changes": {"p/out0": ["v/cam2"]}})[1])
    plant.settle(A[:2]); plant.start(A[2]); plant.settle(A)
    if plant.lost(done): give_up("lost early")
    plant.cut_power(*A); plant.put_back(*A); time.sleep(2); plant.start(*A); time.sleep(5)
    plant.expect_kept_or_waiting("after the snapshots are put back", done, air, 5)
finish()
