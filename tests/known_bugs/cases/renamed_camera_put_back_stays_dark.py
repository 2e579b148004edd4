"""A booked camera is renamed off air without `id`, by a slip, and the start waits. As the alarm says, the file is put back, by a reload.

The production must then start (docs/schedule.md, When a start needs an order; L11). Instead every node refuses the reload, since routers that
wait "do not say whether" the slip's name is on air. With --control the slip only leaves the camera out.
"""
import sys

import rig
from operator_rig import ROUTERS, Plant, place
from rig import API, at, expect, finish, give_up, wait_for

NODES = [*ROUTERS, "v", "h/receiver", "h/desk"]


def text(*cameras):
    hub = {"name": "h", "router": [place(n) for n in (2, 3, 4)], "receiver": [place(5)], "desk": [place(6, listen=at(API))]}
    tables = [("venue", {"name": "v", **place(0), "camera": [{"name": name} for name in cameras]}), ("hub", hub),
              ("production", {"name": "p", "delay_ms": 200, "window_ms": 40, "outputs": 1})]
    return ('name = "cup"\n[video]\nmbps = 1\n[network]\npaths = 2\ndelay_ms = 5\n'
            + "".join(f"[[{kind}]]\n" + rig._keys(table) for kind, table in tables))


with Plant(text("cam1", "cam2")) as show:
    show.start(*NODES)
    show.wait_live()
    show.book("p/out1", "v/cam2", 3600)
    show.stop()
    show.write(text("cam1") if "--control" in sys.argv else text("cam1", "wide"))
    show.start(*NODES)
    if not wait_for(lambda: show.outputs() and "start_needs_order" in show.kinds(), 12):
        give_up("no order was asked for")
    show.write(show.text)
    show.reload()
    live = wait_for(show.is_live, 15)
    expect("on air", (live, sorted({words for kind, _, words in show.alarms() if kind == "show_refused"})), live)
finish()
