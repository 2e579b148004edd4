"""A gateway cannot run, since its bundle is missing, and its log is a pipe that takes nothing.

It should exit. --control leaves room in the pipe.
"""
import contextlib
import os
import subprocess

from operator_rig import PROGRAM, Plant, show_text
from rig import expect, finish, wait_for
from store_rig import CONTROL

with Plant(show_text()) as show:
    os.remove(show.path("secrets", "v.bundle"))
    unread, log = os.pipe()
    os.set_blocking(log, False)
    with contextlib.suppress(BlockingIOError):
        while not CONTROL:
            os.write(log, b"x")
    os.set_blocking(log, True)
    gateway = subprocess.Popen([PROGRAM, "venue", "show.toml", "v"], cwd=show.path(), stdout=log, stderr=log)
    show.children.append(gateway)
    status = wait_for(gateway.poll, 6)
    expect("it exits with 2", status, status == 2)
finish()
