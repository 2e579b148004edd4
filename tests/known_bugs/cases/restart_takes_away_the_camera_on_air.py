"""`apply --restart` takes away the camera that is on air, with no --force and no word of it.

v/cam3 is on air on p/out1, which is locked. One file drops that camera, and changes the layers of an output of another
production. `apply` refuses it for the layers alone, and advises --restart. With --restart no node restarts, and p/out1
is cut to v/cam1. Right: a refusal, and v/cam3 stays on air. --control leaves the layers alone, and still gives --restart.
"""
import time

from apply_rig import CONTROL, Show, expect, finish, plain_show

show = plain_show()
show["production"].append({"name": "q", "delay_ms": 200, "window_ms": 40, "outputs": ["out1"]})
with Show(show) as s:
    s.bring_up()
    s.take("p/out1", "v/cam3")
    s.acked("/v1/locks", {"output": "p/out1", "locked": True})
    time.sleep(1)
    show["venue"][0]["cameras"].remove("cam3")
    if not CONTROL:
        show["production"][1]["layers"] = 2
    s.apply(show)
    status, said = s.apply(show, "--restart")
    time.sleep(3)
    program = s.outputs()["p/out1"]["program"]
    expect("the file is refused, and p/out1 stays on v/cam3", f"exit status {status}, and p/out1 is on {program}",
           status != 0 and program == ["v/cam3"])
finish()
