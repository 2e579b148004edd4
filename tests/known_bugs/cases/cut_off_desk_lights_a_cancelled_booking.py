"""panels.md: "While a production is not live, the desk stops sending the lamps that it lit". The desk that works the lamps is cut off from the routers. A booking
is cancelled at another desk. At the booking's frame the first desk still turns its camera red, and puts out the lamp of the camera that is on air.
--control cancels before the cut."""
import time

from connectors_rig import CONTROL, Lamps, cut_off, own_network
from rig import API, TALLY, at, expect, finish, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text


def cancel():
    control("the cancel", "", show.api("/v1/cancels", {"output": "p/out", "frame": frame}).get("result") == "ack")


own_network("10.9.0.1")
hub = hub_keys()
hub["desk"] = [hub["desk"], place(1, name="desk2", listen=at(API + 1), tally=[{"to": at(TALLY)}])]
with Nodes(whole_text([venue_keys(2)], [hub], [{"name": "out", "initial": "v/cam1"}])) as show, Lamps() as lamps:
    show.spawn([show.binary, "desk", "show.toml", "h/desk2"], "desk2.log")
    show.bring_up("v", *HUB)
    control("v/cam1 is red", "", wait_for(lambda: lamps.now() == {0: "red", 1: "off"}, 10))
    frame = show.api("/v1/clock")["frame"] + 350
    control("the booking", "", show.api("/v1/takes", {"changes": {"p/out": ["v/cam2"]}, "frame": frame}).get("result") == "ack")
    if CONTROL:
        cancel()
    time.sleep(1)
    with cut_off(1):
        time.sleep(2)
        if not CONTROL:
            cancel()
        time.sleep(6)
        expect("v/cam2 is not red", f"{lamps.now()}, with {show.output()['program']} on air", lamps.now()[1] != "red")
finish()
