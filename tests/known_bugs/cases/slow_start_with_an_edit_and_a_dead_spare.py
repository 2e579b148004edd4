"""The power is cut while an edit that drops a camera is on disk, and a spare router does not come back.

Pictures should be back within 4 s. --control makes no edit.
"""
import signal
import sys
import time

from connectors_rig import text_of
from operator_rig import ROUTERS, Plant, place
from rig import API, at, expect, finish, wait_for

NODES = ["v", *ROUTERS, "h/receiver", "h/desk"]


def text(cameras):
    hub = {"name": "h", "router": [place(4 + number) for number in range(4)], "receiver": [place(1)],
           "desk": [place(2, listen=at(API))]}
    return text_of([{"name": "v", **place(0), "cameras": cameras}], [hub], [{"name": "p", "outputs": 1, "routers": ROUTERS}])


with Plant(text(4)) as show:
    show.start(*NODES, "h/r4")
    show.wait_live()
    if "--control" not in sys.argv:
        show.write(text(3))
    show.stop(how=signal.SIGKILL)
    began = time.monotonic()
    show.start(*NODES)
    wait_for(lambda: show.outputs().get("p/out1", {}).get("air", {}).get("state") == "on_air", 20)
    seconds = time.monotonic() - began
    expect("pictures within 4 s", f"{seconds:.1f} s", seconds <= 4)
finish()
