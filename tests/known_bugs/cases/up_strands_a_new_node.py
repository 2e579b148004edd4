"""`up` leaves a new node down if it takes the ports that another gives up in the same version.

A router moves to other ports, and a new venue gets its old ones. With --control the venue gets unused ports.
"""
import os
import subprocess
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text, slot

with Plant() as plant, open(os.path.join(plant.root, "up.log"), "w") as log:
    plant.prepare(show_text())
    plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV, stdout=log, stderr=log)
    plant.must_be_live()
    time.sleep(2)
    plant.edit("eng", slot(1), slot(6))
    plant.edit("eng", "[[hub]]", f'[[venue]]\nname = "w"\ncameras = 1\naddress = "{slot(7 if CONTROL else 1)}"\n[[hub]]')
    plant.run("eng", "secrets", "show.toml", must=True)
    print(plant.run("eng", "apply", "show.toml", "--restart", must=True).text)
    time.sleep(12)
    down = [node["name"] for node in plant.api("/v1/status?metric=none")[1]["nodes"] if not node["up"]]
    expect("every node runs", (down, [line for line in plant.log("up").splitlines() if "not run" in line or "cannot listen" in line]), not down)
    finish()
