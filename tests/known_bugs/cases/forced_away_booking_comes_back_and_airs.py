"""A booking and a lock that --force has ended come back.

The routers of production q are down, and the catalogue runs elsewhere. q/out2, which has a booking and a lock, is removed
with --force, and a later file adds an output of that name. The routers return. Right: the new output is on its initial
camera, with no lock, and the old booking does not air. --control keeps the routers running.
"""
import copy
import time

from apply_rig import CONTROL, Show, expect, finish, give_up, hub, plain_show, wait_for

show = plain_show()
show["hub"] = [hub(routers=6)]
show["production"].append({"name": "q", "delay_ms": 200, "window_ms": 40, "outputs": ["out1"],
                           "output": [{"name": "out2", "initial": "v/cam1"}]})
for production, seats in zip(show["production"], ("123", "456")):
    production.update(routers=[f"h/r{n}" for n in seats], spares=[])
show["catalogue"] = {"routers": ["h/r1", "h/r2", "h/r3"], "spares": []}
without = copy.deepcopy(show)
del without["production"][1]["output"]
with Show(show) as s:
    s.bring_up()
    booked = s.take("q/out2", "v/cam3", frame=s.frame() + 50 * 40)["frame"]
    s.acked("/v1/locks", {"output": "q/out2", "locked": True})
    routers = ["h/r4", "h/r5", "h/r6"]
    if not CONTROL:
        s.end(*routers)
    if s.apply(without, "--force")[0] or s.apply(show)[0]:
        give_up("a file was not applied")
    if not CONTROL:
        s.start(*routers)
    if not wait_for(lambda: "q/out2" in s.outputs() and s.is_on_air(), 20):
        give_up("q did not come back")
    wait_for(lambda: time.sleep(0.5) or s.frame() > booked + 100, 45)
    output = s.outputs()["q/out2"]
    expect("the new q/out2 is on v/cam1, and not locked", f"on {output['program']}, locked by {output['locked_by']}",
           output["program"] == ["v/cam1"] and not output["locked_by"])
finish()
