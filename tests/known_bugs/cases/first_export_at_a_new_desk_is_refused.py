"""h/r3 is down. The desk restarts, and is asked for the log as soon as it listens.

One dead router does not fail an export. With --control the request comes 2 s later.
"""
import contextlib
import signal
import time

from operator_rig import CONTROL, HUB, Plant, hub, place, text_of
from rig import expect, finish, wait_for


def export():
    with contextlib.suppress(OSError):
        return show.api("/v1/as-run")


with Plant(text_of([{"name": "v", **place(0), "cameras": 4}], [hub()], [{"name": "p", "outputs": 1}])) as show:
    show.start("v", *HUB)
    show.wait_live()
    time.sleep(5)
    show.stop("h/r3", how=signal.SIGKILL)
    errors = []
    for _ in range(3):
        show.stop("h/desk")
        show.start("h/desk")
        time.sleep(2 if CONTROL else 0)
        errors.append(wait_for(export, 10).get("error"))
    expect("no error", errors, not any(errors))
finish()
