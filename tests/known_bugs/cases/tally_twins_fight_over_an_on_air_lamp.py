"""A camera is on air in one production, and on preview in another, whose routers are in another hub. One of its venue's twin gateways
loses its way to the first production's hub. The other twin hears everything.

venue-returns.md: the lamp is red while the camera is on air, and a twin that is cut off puts it out once, for 0.2 s.
It runs in a network namespace. --control does not preview the camera.
"""
import collections
import time

from connectors_rig import CONTROL, FAR_PLACES, Lamps, command, cut_off, own_network, start_far_routers, two_productions
from rig import TALLY, at, expect, finish, tai
from sound_rig import control
from twins_rig import HUB, Nodes, venue_keys

own_network("10.9.0.1")
with Nodes(two_productions(venue_keys(4, twins=True, tally=[{"to": at(TALLY)}]))) as show, Lamps() as lamps:
    start_far_routers(show)
    show.bring_up("v/g1", "v/g2", *HUB)
    command(show, "preview", "p/out", "v/cam2" if CONTROL else "v/cam4")
    time.sleep(3)
    control("the lamps", lamps.now(), lamps.now().get(3) == "red")
    with cut_off(1, only_from=FAR_PLACES):
        time.sleep(3)
        start = tai()
        time.sleep(8)
        words = [colour for arrival, display, colour in lamps.words[:] if display == 3 and arrival > start]
        outputs = {output["name"]: (output["program"], output["air"]) for output in show.api("/v1/outputs")["outputs"]}
    print("on air:", outputs)
    changes = sum(one != other for one, other in zip(words, words[1:]))
    expect("v/cam4's lamp is red from 3 s to 11 s after the break", f"{dict(collections.Counter(words))}, with {changes} changes",
           set(words) == {"red"})
finish()
