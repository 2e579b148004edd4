"""One folder under `up`. The file gets another `stores`; `apply` advises --restart; `apply --restart` is given.
`apart` has a folder for each node, whose copy is edited too, as apply advises. Nobody restarts a node.
Right: cut, booking and lock are kept, or the file is refused. --control applies a new dscp."""
import sys
import time

from apply_rig import CONTROL, Show, expect, finish, plain_show, wait_for
APART = "apart" in sys.argv
def work():
    o = s.outputs().get("p/out1", {})
    return o.get("program"), [e["frame"] for e in o.get("bookings", [])], o.get("locked_by")
show = plain_show()
with Show(show, apart=APART) as s:
    s.bring_up(up=not APART); s.take("p/out1", "v/cam3")
    booked = s.take("p/out1", "v/cam2", frame=s.frame() + 50 * 3600)["frame"]
    s.acked("/v1/locks", {"output": "p/out1", "locked": True})
    if CONTROL: show["network"]["dscp"] = 34
    else: show["stores"] = "state"
    for n in s.roles: s.write(show, s.home(n))
    s.apply(show); s.apply(show, "--restart"); time.sleep(5)
    back = wait_for(s.is_on_air, 15)
    expect("on air", sorted({k for k, _, _ in s.alarms()}), back)
    if not back: print(s.run("start", "p")[1]); wait_for(s.is_on_air, 10)
    wanted = (["v/cam3"], [booked], "anna")
    expect(wanted, work(), work() == wanted); time.sleep(3); print(s.run("as-run"))
finish()
