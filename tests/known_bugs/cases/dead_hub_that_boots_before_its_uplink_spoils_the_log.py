"""A hub loses power, and its production is forced to another hub, where an operator takes v/cam3. The old hub's routers boot a
few seconds before their uplink does. They have no desk and no receiver, so they take nothing and air nothing. But they start
their old schedule, and write a restart notice. From then on the output's last row names the old camera, and the log says that
a booking aired which the order had dropped.

It passes if the output's last row names what it carries. --control: the uplink is there when they boot."""
import time

from seats_rig import (Air, CONTROL, Plant, cut_off, expect, finish, frame_now, give_up, own_network, production,
                       routers, say, show_text, wait_for)

own_network()
EDGE, A, B = ["v", "b/receiver", "b/desk"], routers("a"), routers("b")


def text(seats):
    return show_text(EDGE + A + B, [production("p", seats, hub="b", deliver=["b"])], top={"catalogue": {"routers": B}})


with Plant(text(A), "b/desk") as plant, Air() as air:
    plant.found(*EDGE, *A, *B)
    plant.cut("p/out0", "v/cam1")
    time.sleep(6)
    plant.cut("p/out0", "v/cam2", frame=frame_now() + 50 * 30)
    booked = time.monotonic() + 30
    plant.end(*A)
    time.sleep(3)
    plant.apply(text(B), "--force")
    plant.cut("p/out0", "v/cam3")
    time.sleep(max(3, booked - 8 - time.monotonic()))
    if not CONTROL:
        cut_off(A, EDGE + B)
    plant.start(*A)
    time.sleep(12)
    cut_off([], [])
    wait_for(lambda: plant.call("/v1/as-run")[0] == 200, 40, 1)
    time.sleep(8)
    status, answer = plant.call("/v1/as-run?partial=1")
    say(plant.run("as-run")[1])
    say("cameras that aired, in order:", list(dict.fromkeys(camera for _, camera in air.aired[0] if camera is not None)))
    carried = wait_for(air.showing, 5) or give_up("no picture")
    expect(f"the last row names {carried}", last := answer["cuts"][-1], last["cameras"] == [carried])
    finish()
