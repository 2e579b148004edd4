"""A venue with twin gateways feeds two productions. The routers of one are down. The director of the other previews a camera.

venue-returns.md: a camera on preview is green, and only the lamps of the production that is not heard go out.
--control has a venue with one gateway.
"""
import time

from connectors_rig import CONTROL, FAR_ROUTERS, Lamps, command, start_far_routers, two_productions
from rig import TALLY, at, expect, finish
from sound_rig import control
from twins_rig import HUB, Nodes, venue_keys

with Nodes(two_productions(venue_keys(4, twins=not CONTROL, tally=[{"to": at(TALLY)}]))) as show, Lamps() as lamps:
    start_far_routers(show)
    show.bring_up(*(["v"] if CONTROL else ["v/g1", "v/g2"]), *HUB)
    time.sleep(3)
    control("the lamps", lamps.now(), lamps.now() == {0: "red", 1: "off", 2: "off", 3: "red"})
    show.end(*FAR_ROUTERS)
    time.sleep(4)
    command(show, "preview", "p/out", "v/cam2")
    time.sleep(4)
    expect("v/cam1 is red, and v/cam2 green", lamps.now(), (lamps.now()[0], lamps.now()[1]) == ("red", "green"))
finish()
