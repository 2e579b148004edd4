"""On 4.0.0, a production with a booking moves from hub a to hub b while a/r1 is down. The booking is cancelled, and a/r1 returns.
The show is upgraded. Hub b dies, and the production is forced back to hub a, where the booking stands again.

It passes if there is no booking. RELEASED_4 must name the program of 4.0.0. --control runs this program throughout."""
import os
import signal
import time

import seats_rig
from seats_rig import CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

EDGE, A, B, NEW = ["v", "a/receiver", "a/desk"], routers("a"), routers("b"), seats_rig.BINARY
if not CONTROL:
    seats_rig.BINARY = os.environ.get("RELEASED_4") or give_up("RELEASED_4 must name the program of 4.0.0")


def text(seats):
    return show_text(EDGE + A + B, [production("p", seats, deliver=["a"])], top={"catalogue": {"routers": A}})


def be_live():
    if not wait_for(plant.is_live, 20):
        give_up(f"the show is not live: {plant.alarms()}")
    time.sleep(3)


with Plant(text(A)) as plant:
    plant.found(*EDGE, *A, *B)
    booked = plant.cut("p/out0", "v/cam3", frame=frame_now() + 50 * 500)
    time.sleep(1)
    plant.end("a/r1")
    plant.apply(text(B))
    if not wait_for(lambda: plant.seats().get("p") == set(B), 30):
        give_up(f"the move did not end: {plant.seats()}")
    time.sleep(2)
    plant.must("cancel", "p/out0", "--frame", str(booked))
    plant.start("a/r1")
    time.sleep(5)
    plant.end(by=signal.SIGTERM)
    seats_rig.BINARY = NEW
    plant.must("secrets", "show.toml")
    for node in EDGE + A + B:
        plant.install(node)
    plant.start(*EDGE, *A, *B)
    be_live()
    plant.end(*B)
    time.sleep(4)
    plant.apply(text(A), "--force")
    be_live()
    expect("no booking", bookings := plant.outputs()["p/out0"]["bookings"], not bookings)
    finish()
