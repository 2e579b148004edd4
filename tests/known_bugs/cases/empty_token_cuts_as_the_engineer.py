"""A script whose FRAMELOCK_TOKEN is empty, as after a failed `$(cat ...)`, cuts as the supervisor `engineer`.

With --control the variable holds a wrong token.
"""
import subprocess
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text

with Plant() as plant:
    plant.found(show_text())
    plant.write("eng", "secrets/engineer.token",
                plant.run("h/desk", "token", "add", "engineer", "-p", "*", "--supervisor", must=True).out)
    time.sleep(2)
    done = subprocess.run([NEW, "take", "p/out1", "v/cam3"], cwd=plant.path("eng"), capture_output=True, text=True,
                          env={**ENV, "FRAMELOCK_TOKEN": "wrong" if CONTROL else ""})
    time.sleep(2.5)
    expect("status 2, and no cut", f"status {done.returncode}, and {plant.cuts()[1]}", done.returncode == 2)
    finish()
