"""panels.md: "The desk sends a change within 10 ms". A production dies with a camera on air, so a lamp with a time-out goes dark. Another production then takes that camera.
The desk sees no change, and says red only at its next round, up to a second later. --control takes another camera."""
import time

from connectors_rig import CONTROL, FAR_ROUTERS, Lamps, start_far_routers, two_productions
from rig import TALLY, at, expect, finish, tai, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, venue_keys

DISPLAY = 2 if CONTROL else 3
with Nodes(two_productions(venue_keys(4), tally=[{"to": at(TALLY)}])) as show, Lamps() as lamps:
    start_far_routers(show)
    show.bring_up("v", *HUB)
    control("v/cam4 is red", "", wait_for(lambda: lamps.now().get(3) == "red", 10))
    show.end(*FAR_ROUTERS)
    waits = []
    for turn in range(5):
        show.take("p/out", "v/cam1")
        time.sleep(3 + turn / 7)
        control("the take", "", show.take("p/out", f"v/cam{DISPLAY + 1}").get("result") == "ack")
        answered = tai()
        time.sleep(1.5)
        waits.append(round(1000 * min(when - answered for when, *said in lamps.words[:] if said == [DISPLAY, "red"] and when > answered - 1)))
    expect("red at once", f"{waits} ms after the answers", sum(wait > 150 for wait in waits) < 2)
finish()
