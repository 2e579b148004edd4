"""`framelock reload` comes while the node's program is still being loaded, as on a full machine, and SIGHUP ends it.

A shell that waits for a second stands for the slow start. With --control the reload comes after it.
"""
import subprocess
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text, wait_for

with Plant() as plant:
    plant.prepare(show_text())
    node = plant.processes["v"] = subprocess.Popen(["sh", "-c", 'sleep 1; exec "$0" venue show.toml v', NEW], cwd=plant.path("v"), env=ENV)
    time.sleep(3 if CONTROL else 0)
    reload = plant.processes["reload"] = subprocess.Popen([NEW, "reload", str(node.pid)])
    wait_for(lambda: node.poll() is not None or reload.poll() is not None, 20)
    expect("the node runs, and the reload is answered", (node.poll(), reload.poll()), (node.poll(), reload.poll()) == (None, 0))
    finish()
