"""A hub that knows that its production has been forced away exports a log that lacks acknowledged cuts, as whole.

Hub a is cut off from hub b, and the venue reaches both. The production is forced to hub b, where a take is acknowledged
and airs. Hub a raises schedule_superseded. Right: `framelock as-run` there has that cut, or exits with 2.
--control mends the link first.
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
    cut_off(A, B)
    time.sleep(5)
    plant.apply(text("b"), "--force", "--start-catalogue")
    if not wait_for(lambda: air.showing(1), 15):
        give_up(f"the forced move did not air: {plant.alarms()}")
    frame = plant.cut("p/out0", "v/cam3")
    plant.desk = "a/desk"
    if not wait_for(lambda: "schedule_superseded" in plant.kinds(), 10):
        give_up("hub a did not hear of the move")
    if CONTROL:
        cut_off()
    time.sleep(10)
    status, said = plant.run("as-run")
    expect(f"the export has the cut on frame {frame}, or exits with 2", f"exit {status}: {said}", status == 2 or str(frame) in said)
finish()
