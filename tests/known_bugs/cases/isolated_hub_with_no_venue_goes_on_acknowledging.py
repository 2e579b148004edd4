"""A hub that has lost its uplink, and has no venue of its own, acknowledges commands after the production is forced off it.

The manual has this only "with a venue of its own". Hub a is cut off from hub b and from the only venue. The production is
forced to hub b. Hub a's desk then acknowledges a take, a booking and a lock. When the uplink returns they are gone, and
the log's last row names a camera that aired nowhere. --control leaves hub a its link to the venue, and it acknowledges nothing.
"""
import time

from known_rig import (CONTROL, Air, Plant, cut_off, expect, finish, give_up, in_two_hubs, own_namespaces, routers,
                       show_text, wait_for)

own_namespaces()
A, B = (routers(hub) + [f"{hub}/receiver", f"{hub}/desk"] for hub in "ab")


def text(hub):
    return show_text(["v", *A, *B], [in_two_hubs(routers(hub))], top={"catalogue": {"routers": routers(hub)}})


with Plant(text("a"), desk="b/desk") as plant, Air() as air:
    plant.found("v", *A, *B)
    plant.settle(routers("a"))
    cut_off(A, B if CONTROL else [*B, "v"])
    time.sleep(5)
    plant.apply(text("b"), "--force", "--start-catalogue")
    if not wait_for(lambda: air.showing(1), 15):
        give_up(f"the forced move did not air: {plant.alarms()}")
    plant.cut("p/out0", "v/cam3")
    time.sleep(8)
    done = plant.work("v/cam2", "v/cam1", desk="a/desk", tries=1)
    time.sleep(2)
    cut_off()
    time.sleep(15)
    expect("what hub a acknowledged is kept", f"acknowledged {list(done)}, lost {plant.lost(done)}", not plant.lost(done))
    status, rows = plant.as_run()
    expect(f"the log's last row names {air.showing(1)}, which is on air", rows, status == 503 or rows[-1][1] == air.showing(1))
finish()
