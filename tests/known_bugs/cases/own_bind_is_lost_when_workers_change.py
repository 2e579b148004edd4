"""A machine's own `bind` does not outlast a version that changes its `workers`, and no restart brings it back.

The engineers' file binds the venue's gateway to an address that its machine lacks. The machine's copy gives the true
one, as docs/deploying.md allows. `apply --restart` then adds a camera, and gives the gateway two workers.
Right: the cameras come back. --control applies a new `dscp` in place of the workers, which restarts the gateway too.
"""
import copy
import signal
import time

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, plain_show, wait_for

show = plain_show()
show["venue"][0] = {"name": "v", "bind": f"192.0.2.10:{BASE}", "cameras": 3}
own = copy.deepcopy(show)
own["venue"][0]["bind"] = f"127.0.0.10:{BASE}"
with Show(show) as s:
    s.write(own, s.home("v"))
    s.bring_up()
    show["venue"][0]["cameras"] = 4
    if CONTROL:
        show["network"]["dscp"] = 34
    else:
        show["venue"][0]["workers"] = 2
    if s.apply(show, "--restart")[0]:
        give_up("the file was not applied")
    time.sleep(4)
    is_back = wait_for(s.is_on_air, 12)
    expect("the outputs are on air again", s.outputs()["p/out1"]["air"], is_back)
    s.end("v", by=signal.SIGTERM)
    s.start("v")
    time.sleep(3)
    is_back = wait_for(s.is_on_air, 10)
    expect("and after a restart of the gateway, whose copy still has its own bind",
           f"{s.outputs()['p/out1']['air']}; {s.log('v').splitlines()[-1]}", is_back)
finish()
