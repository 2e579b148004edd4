"""A node that restarts for a version exits with 2 if its new TCP port is not yet free, and so stays down.

Under `up`, the receiver and a router swap their `metrics` ports, by `apply --restart`. The router holds its old port
for 1.5 s more. Neither `up` nor systemd restarts a node after status 2. With --control both get unused ports.
"""
import os
import subprocess
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, RTP, at, expect, finish, show_text, slot


def text(router, receiver):
    return show_text(receiver=f'metrics = "{at(RTP + receiver)}"').replace(f'"{slot(1)}"', f'"{slot(1)}", metrics = "{at(RTP + router)}"')


with Plant() as plant, open(os.path.join(plant.root, "up.log"), "w") as log:
    plant.prepare(text(0, 1))
    plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV, stdout=log, stderr=log)
    plant.must_be_live()
    time.sleep(2)
    plant.write("eng", "show.toml", text(2, 3) if CONTROL else text(1, 0))
    print(plant.run("eng", "apply", "show.toml", "--restart", must=True).text)
    time.sleep(10)
    down = [node["name"] for node in plant.api("/v1/status?metric=none")[1]["nodes"] if not node["up"]]
    expect("every node is back", (down, [line for line in plant.log("up").splitlines() if "not run" in line or "cannot listen" in line]), not down)
    finish()
