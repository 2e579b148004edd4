"""A production moves to hub b, where b's desk cancels a booking and ends a lock. Hub b is lost, and the forced
file that moves the production back no longer has b's desk. The cancelled booking airs. With --control that desk stays in the file."""
import time

from known_rig import Air, CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for
A, B = routers("a"), routers("b")
home = ["v", *A, "a/receiver", "a/desk"]
nodes = home + B + ["b/desk"]
text = lambda nodes, seats: show_text(nodes, [production("p", seats, deliver=["a"])], top={"catalogue": {"routers": seats}})
with Air() as air, Plant(text(nodes, A)) as plant:
    plant.found(*nodes); plant.settle(A)
    due = frame_now() + 50 * 35
    plant.cut("p/out0", "v/cam3", frame=due)
    plant.order("/v1/locks", {"output": "p/out0", "locked": True})
    plant.apply(text(nodes, B)); plant.wait_until_off(A); plant.settle(B)
    for path, body in (("/v1/cancels", {"output": "p/out0", "frame": due}), ("/v1/locks", {"output": "p/out0", "locked": False})):
        if plant.order(path, body, "b/desk").get("result") != "ack": give_up(path)
    time.sleep(1)
    plant.end(*B, "b/desk"); time.sleep(4)
    plant.apply(text(nodes if CONTROL else home + B, A), "--force")
    if not wait_for(lambda: plant.is_live() and air.showing(), 15) or frame_now() > due: give_up(plant.alarms())
    wait_for(lambda: frame_now() > due + 60, 40)
    got = air.showing(), plant.outputs()["p/out0"]["locked_by"]
    expect("v/cam0 and no lock", f"{got}, alarms {plant.kinds()}", got == ("v/cam0", None))
finish()
