"""One of a venue's twin gateways is cut off from the routers, three times, while a camera is on air from the other.

The camera's lamp should stay red. It runs in a network namespace. --control cuts nothing off.
"""
import contextlib
import time

from connectors_rig import CONTROL, Lamps, cut_off, own_network
from rig import TALLY, at, expect, finish, tai
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

own_network("10.9.0.1")
text = whole_text([venue_keys(2, twins=True, tally=[{"to": at(TALLY)}])], [hub_keys()], [{"name": "out", "initial": "v/cam1", "on_air": True}])
with Nodes(text) as show, Lamps() as lamps:
    show.bring_up("v/g1", "v/g2", *HUB)
    time.sleep(3)
    control("the lamps", lamps.now(), lamps.now().get(0) == "red")
    start = tai()
    for _ in range(3):
        with contextlib.nullcontext() if CONTROL else cut_off(1):
            time.sleep(3)
        time.sleep(3)
    words = [(arrival, colour) for arrival, display, colour in lamps.words[:] if display == 0 and arrival > start]
    dark = [round(1000 * (then - arrival)) for (arrival, colour), (then, _) in zip(words, words[1:]) if colour != "red"]
    expect("the lamp is never dark", f"dark for {dark} ms", not dark)
finish()
