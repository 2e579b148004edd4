"""A venue's one gateway is killed, and the output is cut away from its camera.

Its lamp should not stay red. A lamp that hears nothing is taken to keep its colour. --control stops the gateway in good order.
"""
import signal
import time

from connectors_rig import CONTROL, Lamps, command
from rig import TALLY, at, expect, finish
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OUTPUT = [{"name": "out", "initial": "v/cam1", "on_air": True}]
venues = [venue_keys(2, tally=[{"to": at(TALLY)}]), venue_keys(1, name="w", first=1)]
with Nodes(whole_text(venues, [hub_keys()], OUTPUT)) as show, Lamps() as lamps:
    show.bring_up("v", "w", *HUB)
    time.sleep(3)
    control("the gateway's lamps", lamps.now(), lamps.now().get(0) == "red")
    show.end("v", by=signal.SIGTERM if CONTROL else signal.SIGKILL)
    command(show, "take", "p/out", "w/cam1")
    time.sleep(4)
    expect("the gateway's lamp of v/cam1 is not red", lamps.now(), lamps.now()[0] != "red")
finish()
