"""`apply --restart` of a new `stores` moves all three routers to empty stores at once.

Each node has its own folder, whose copy of the file is one version old and still names the old store. `apply` says that
the routers "may keep the old ones", and advises --restart, which "may cost frames". The show goes off air, and the old
file cannot be applied again. `framelock start`, which the alarm asks for, then loses the cut, the booking and the lock.
Right: they are kept and the show is on air, or the file is refused. --control applies a new `dscp`, which restarts all.
"""
import time

from apply_rig import CONTROL, Show, expect, finish, give_up, plain_show, wait_for


def work():
    output = s.outputs().get("p/out1", {})
    return output.get("program"), [each["frame"] for each in output.get("bookings", [])], output.get("locked_by")


show = plain_show()
with Show(show) as s:
    s.bring_up()
    s.take("p/out1", "v/cam3")
    booked = s.take("p/out1", "v/cam2", frame=s.frame() + 50 * 3600)["frame"]
    s.acked("/v1/locks", {"output": "p/out1", "locked": True})
    show["venue"][0]["cameras"].append("cam4")
    if s.apply(show)[0]:
        give_up("a camera was not added")
    if CONTROL:
        show["network"]["dscp"] = 34
    else:
        show["stores"] = "state"
    s.apply(show)
    s.apply(show, "--restart")
    time.sleep(5)
    is_back = wait_for(s.is_on_air, 15)
    expect("the show is on air", f"{s.outputs()['p/out1']['air']}; {sorted({kind for kind, _, _ in s.alarms()})}", is_back)
    if not is_back:
        print(s.run("start", "p")[1])
        wait_for(s.is_on_air, 10)
    wanted = (["v/cam3"], [booked], "anna")
    expect(f"program, bookings and lock are {wanted}", work(), work() == wanted)
finish()
