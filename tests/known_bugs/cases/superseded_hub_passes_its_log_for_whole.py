"""Hub a and its desk are cut off from hub b, and the production is forced to b, where a cut is made. The venue reaches both, so hub a's
routers raise `schedule_superseded`. Their desk still gives the log as whole, without that cut.

It passes if that desk has the cut, or says that cuts may be missing. --control: the hubs have met again."""
import time

from seats_rig import Air, CONTROL, Plant, cut_off, expect, finish, give_up, own_network, production, routers, show_text, wait_for

own_network()
A, B = routers("a"), routers("b")
HUB_A, HUB_B = A + ["a/desk"], B + ["b/receiver", "b/desk"]


def text(seats):
    return show_text(["v"] + HUB_A + HUB_B, [production("p", seats, hub="b", deliver=["b"])], top={"catalogue": {"routers": B}})


with Plant(text(A), "b/desk") as plant, Air():
    plant.found("v", *HUB_A, *HUB_B)
    plant.cut("p/out0", "v/cam1")
    time.sleep(3)
    cut_off(HUB_A, HUB_B)
    time.sleep(4)
    plant.apply(text(B), "--force")
    frame = plant.cut("p/out0", "v/cam3")
    if not wait_for(lambda: any(alarm[1] == "schedule_superseded" for alarm in plant.alarms("a/desk")), 20):
        give_up("hub a has not heard of the order")
    if CONTROL:
        cut_off([], [])
    time.sleep(4)
    status, answer = plant.call("/v1/as-run", desk="a/desk")
    frames = [cut["frame"] for cut in answer.get("cuts", [])]
    expect(f"503, or a row for frame {frame}", (status, frames), status == 503 or frame in frames)
    finish()
