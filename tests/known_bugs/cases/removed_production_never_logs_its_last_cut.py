"""A booking on production q is acknowledged. The disks of q's three routers hang, the booking airs, and their power fails.
Engineers remove q from the show before those routers are back. They return on their own disks, which have the booking. The log
then passes for whole without the cut.

It passes if the log has the cut, or says that cuts may be missing.
--control: q is removed only after its routers are back. --no-hang: the disks are sound, and the power fails just after the cut's frame."""
import sys
import time

from known_rig import (Air, CONTROL, Plant, expect, finish, frame_now, give_up, own_namespaces, production, routers,
                       say, show_text, wait_for)

own_namespaces()
EDGE, A, B = ["v", "a/receiver", "a/desk"], routers("a"), routers("b")


def text(*more):
    return show_text(EDGE + A + B, [production("p", A), *more], top={"catalogue": {"routers": A}})


with Plant(text(production("q", B, outputs=(1,), deliver=["a"]))) as plant, Air() as air:
    plant.give_disks(*B)
    plant.found(*EDGE, *A, *B)
    plant.settle(B, "q")
    plant.cut("q/out1", "v/cam1")
    booked = plant.cut("q/out1", "v/cam2", frame=frame_now() + 200)
    if "--no-hang" in sys.argv:
        wait_for(lambda: frame_now() >= booked + 12, 6, 0.002)
        plant.cut_power(*B)
    else:
        wait_for(lambda: frame_now() >= booked - 25, 6, 0.01)
        plant.hang(*B)
        plant.snapshot(*B)
        wait_for(lambda: frame_now() >= booked + 50, 6)
        plant.cut_power(*B)
        plant.put_back(*B)  # Nothing was written since they hung.
    time.sleep(4)
    if not (aired := [frame for frame, camera in air.aired[1] if camera == 2]):
        give_up("the booking did not air")
    say(f"the booking for frame {booked} aired from {aired[0]}, for {len(aired)} frames")
    if CONTROL:
        plant.start(*B)
        plant.settle(B, "q")
    say(plant.apply(text(), "--force"))
    if not CONTROL:
        plant.start(*B)
    time.sleep(12)
    status, rows = plant.as_run("?production=q")
    expect("the log has the cut to v/cam2, or says that cuts may be missing", (status, rows), status == 503 or "v/cam2" in str(rows))
    finish()
