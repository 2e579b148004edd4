"""The log of `up` is a pipe that takes nothing. It hangs at its greeting, so it tends no node and cannot be stopped.

--control leaves room in the pipe.
"""
import contextlib
import os
import subprocess

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text, wait_for

with Plant() as plant:
    plant.prepare(show_text())
    unread, log = os.pipe()
    os.set_blocking(log, False)
    with contextlib.suppress(BlockingIOError):
        while not CONTROL:
            os.write(log, b"x")
    os.set_blocking(log, True)
    up = plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV, stdout=log, stderr=log)
    plant.must_be_live()
    up.terminate()
    wait_for(lambda: up.poll() is not None, 20)
    expect("it ends, with 0", up.poll(), up.poll() == 0)
    finish()
