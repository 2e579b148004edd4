"""Two desks share lamps. One production's routers are down. A camera is put on the other production's preview.

Its lamp should be green. --control gives the second desk no lamps.
"""
import time

from connectors_rig import CONTROL, Lamps, command, two_productions
from rig import API, TALLY, at, expect, finish, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, place, venue_keys

LAMPS = [{"to": at(TALLY)}]
CATALOGUE = '[catalogue]\nrouters = ["h/r1", "h/r2", "h/r3"]\n'  # All three must run to found the show.
with Nodes(two_productions(venue_keys(4), far_desk=place(1, listen=at(API + 1), tally=[] if CONTROL else LAMPS), tally=LAMPS) + CATALOGUE) as show, Lamps() as lamps:
    for name in ("v", *HUB):
        show.start(name)
    show.spawn([show.binary, "desk", "show.toml", "g/desk"], "g-desk.log")
    control("v/cam1 is red", "", wait_for(lambda: lamps.now().get(0) == "red", 20))
    command(show, "preview", "p/out", "v/cam2")
    time.sleep(5)
    expect("v/cam2 is green", lamps.now(), lamps.now().get(1) == "green")
finish()
