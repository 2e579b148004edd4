"""After a plain `apply` that moves the engineers' `secrets` folder, no node can start again.

Each node has its own folder, whose copy of the file is one version old and still says where its bundle is. The engineer
renames the secrets folder on his own machine, sets `secrets`, and applies. Nothing warns. Then the power fails.
Right: the show comes back, or that apply was refused. --control applies another camera instead.
"""
import os
import time

from apply_rig import CONTROL, Show, expect, finish, give_up, plain_show, wait_for

show = plain_show()
with Show(show) as s:
    s.bring_up()
    s.take("p/out1", "v/cam3")
    show["venue"][0]["cameras"].append("cam4")
    if s.apply(show)[0]:
        give_up("a camera was not added")
    if CONTROL:
        show["venue"][0]["cameras"].append("cam5")
    else:
        os.rename(os.path.join(s.folder, "secrets"), os.path.join(s.folder, "vault"))
        show["secrets"] = "vault"
    s.apply(show)
    time.sleep(3)
    print("alarms:", sorted({kind for kind, _, _ in s.alarms()}))
    s.end()
    s.start()
    is_back = wait_for(s.is_on_air, 15)
    ended = {name: node.poll() for name, node in s.nodes.items() if node.poll() is not None}
    expect("the show is back on air after a power cut", f"exit statuses {ended}; {s.log('h/r1').splitlines()[-1]}",
           is_back and not ended)
finish()
