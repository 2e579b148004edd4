"""A desk that sends tally is cut off from the routers, and a take through another desk cuts its red camera off air.

The desk should not go on saying that the camera is red. It runs in a network namespace. --control cuts nothing off.
"""
import contextlib
import time

from connectors_rig import CONTROL, Lamps, NMOS, command, cut_off, own_network
from rig import TALLY, at, expect, finish, tai
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text

own_network("10.9.0.1")
OUTPUT = [{"name": "out", "initial": "v/cam1", "on_air": True}]
hub = hub_keys()
hub["desk"] = [hub["desk"], place(9, listen=at(NMOS[0]), tally=[{"to": at(TALLY)}])]
with Nodes(whole_text([venue_keys(2)], [hub], OUTPUT)) as show, Lamps() as lamps:
    show.nodes["h/desk2"] = show.spawn([show.binary, "desk", "show.toml", "h/desk2"], "h-desk2.log")
    show.bring_up("v", *HUB)
    time.sleep(3)
    control("the desk's lamps", lamps.now(), lamps.now().get(0) == "red")
    with contextlib.nullcontext() if CONTROL else cut_off(9):
        command(show, "take", "p/out", "v/cam2")
        time.sleep(4)
        start = tai()
        time.sleep(3)
        words = [colour for arrival, display, colour in lamps.words[:] if display == 0 and arrival > start]
    expect("the desk no longer says that v/cam1 is red", words, "red" not in words)
finish()
