"""Removing an unused camera restarts all three routers on stores that they left long ago.

Each node has its own folder, with a copy of version 1. Every step is a plain `apply`:
1. A camera is added.
2. The routers' `store` is moved to another disk, one router at a time. Each restarts there, and is filled.
3. An operator cuts, books and locks.
4. The camera is removed again. The copies now match the version but for `store`, and so their old one wins.
Right: the show stays on air with the cut, the booking and the lock. --control adds one more camera in step 4.
"""
import time

from apply_rig import CONTROL, Show, expect, finish, give_up, plain_show, wait_for


def work():
    output = s.outputs().get("p/out1", {})
    return output.get("program"), [each["frame"] for each in output.get("bookings", [])], output.get("locked_by")


def apply_or_give_up():
    if s.apply(show)[0]:
        give_up("a file was not applied")


def is_calm():
    return s.is_on_air() and not [kind for kind, _, _ in s.alarms() if kind.startswith(("schedule", "node", "catalogue"))]


show = plain_show()
with Show(show) as s:
    s.bring_up()
    show["venue"][0]["cameras"].append("cam4")
    apply_or_give_up()
    for router in show["hub"][0]["router"]:
        router["store"] = "ssd/store"
        apply_or_give_up()
        time.sleep(5)
        wait_for(is_calm, 10)
    s.take("p/out1", "v/cam3")
    booked = s.take("p/out1", "v/cam2", frame=s.frame() + 50 * 3600)["frame"]
    s.acked("/v1/locks", {"output": "p/out1", "locked": True})
    time.sleep(2)
    show["venue"][0]["cameras"] = ["cam1", "cam2", "cam3"] + ["cam4", "cam5"] * CONTROL
    apply_or_give_up()
    time.sleep(5)
    is_up = wait_for(s.is_on_air, 12)
    expect("the show is on air", f"{s.outputs()['p/out1']['air']}; {sorted({kind for kind, _, _ in s.alarms()})}", is_up)
    if not is_up:
        print(s.run("start", "p")[1])
        wait_for(s.is_on_air, 10)
    wanted = (["v/cam3"], [booked], "anna")
    expect(f"program, bookings and lock are {wanted}", work(), work() == wanted)
finish()
