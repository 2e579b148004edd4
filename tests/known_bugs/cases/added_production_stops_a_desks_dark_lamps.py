"""panels.md: the desk sends "every display again each second", and while a production is not live it stops only "the lamps that it lit". A file adds a
production whose routers are not yet running, and which has no camera of this venue. From then on the desk repeats no dark display. So a lamp that misses the one
datagram of a cut stays red. --control starts those routers."""
import time

from connect_rig import applied
from connectors_rig import CONTROL, FAR_PLACES, FAR_ROUTERS, Lamps, start_far_routers, text_of
from feeds_rig import Show
from rig import TALLY, at, expect, finish, wait_for
from sound_rig import control
from twins_rig import HUB, ROUTERS, hub_keys, place, venue_keys


def text(*more):
    hubs = [hub_keys(tally=[{"to": at(TALLY)}]), {"name": "g", "router": [place(n) for n in FAR_PLACES]}]
    productions = [{"name": name, "routers": routers, "venues": [venue], "output": [{"name": "out", "deliver": ["h"]}]}
                   for name, routers, venue in [("p", ROUTERS, "v"), *more]]
    return text_of([venue_keys(3), venue_keys(1, "w", 1)], hubs, productions) + '[catalogue]\nrouters = ["h/r1", "h/r2", "h/r3"]\n'


with Show(text()) as show:
    if CONTROL:
        start_far_routers(show)
    show.bring_up("v", "w", *HUB)
    with Lamps() as lamps:
        control("every display is sent", "", wait_for(lambda: lamps.now() == {0: "red", 1: "off", 2: "off", 3: "off"}, 10))
    applied(show, text(("q", FAR_ROUTERS, "w")))
    time.sleep(4)
    control("a take of v/cam2", "", show.take("p/out", "v/cam2").get("result") == "ack")
    time.sleep(1)
    with Lamps() as lamps:
        time.sleep(5)
        expect("v/cam1 is said to be dark", lamps.now(), lamps.now().get(0) == "off")
finish()
