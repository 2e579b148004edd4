"""Two productions light one set of lamps. The routers of one are down, as when its hub is lost. The other is healthy, and its
director cuts and previews. The desk is restarted meanwhile.

panels.md: a camera on preview is green, and only the lamps of a production that is not live stay as they were.
--control leaves the second production's routers running.
"""
import signal
import time

from connectors_rig import CONTROL, Lamps, text_of
from rig import API, TALLY, at, expect, finish
from sound_rig import control
from twins_rig import HUB, Nodes, ROUTERS, hub_keys, place, venue_keys

FAR = ["g/r1", "g/r2", "g/r3"]
far_hub = {"name": "g", "router": [place(1), place(2), place(3)]}
productions = [{"name": "p", "routers": ROUTERS, "venues": ["v"], "output": [{"name": "out", "initial": "v/cam1", "deliver": ["h"]}]},
               {"name": "q", "routers": FAR, "venues": ["v"], "output": [{"name": "out", "initial": "v/cam4", "deliver": ["h"]}]}]
text = text_of([venue_keys(4)], [hub_keys(tally=[{"to": at(TALLY)}]), far_hub], productions)

with Nodes(text) as show, Lamps() as lamps:
    for name in FAR:
        show.nodes[name] = show.spawn([show.binary, "router", "show.toml", name], name.replace("/", "-") + ".log")
    show.bring_up("v", *HUB)
    time.sleep(2)
    control("the lamps", lamps.now(), lamps.now() == {0: "red", 1: "off", 2: "off", 3: "red"})
    if not CONTROL:
        show.end(*FAR)
    time.sleep(2)
    show.end("h/desk", by=signal.SIGTERM)
    show.start("h/desk")
    time.sleep(6)
    show.must("preview", "p/out", "v/cam2", "--desk", f"http://{at(API)}")
    time.sleep(5)
    print("p/out:", {key: show.output()[key] for key in ("live", "program", "preview")})
    expect("v/cam1 is red, and v/cam2 green", lamps.now(), (lamps.now()[0], lamps.now()[1]) == ("red", "green"))
finish()
