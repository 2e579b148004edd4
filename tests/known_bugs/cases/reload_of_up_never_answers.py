"""`framelock reload PID` of `up` applies the file, waits a minute, and exits with 2.

With --control it is given a router's process instead.
"""
import subprocess
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text

with Plant() as plant:
    plant.prepare(show_text())
    up = plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV,
                                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    plant.must_be_live()
    plant.edit("eng", "cameras = 4", "cameras = 5")
    pid = subprocess.check_output(["pgrep", "-P", str(up.pid), "-f", "h/r1"], text=True).strip() if CONTROL else str(up.pid)
    began = time.monotonic()
    done = plant.run("eng", "reload", pid, timeout=90)
    version = plant.api("/v1/status?metric=none")[1]["version"]["number"]
    expect("status 0, and version 2", f"status {done.status} after {time.monotonic() - began:.0f} s ({done.text}), and version {version}",
           done.status == 0 and version == 2)
    plant.edit("eng", "cameras = 5", "cameras = ")
    done = plant.run("eng", "reload", pid, timeout=90)
    expect("a broken file gives status 1", done, done.status == 1)
    finish()
