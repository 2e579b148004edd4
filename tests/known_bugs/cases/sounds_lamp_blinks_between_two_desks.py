"""panels.md: of two desks with one `to`, one that has lost a production "sends only red for that production's venues". One is cut off from a production, which then puts a
numbered sound on air. That desk puts the sound's lamp out each second. --control puts a camera on air."""
import time

from connectors_rig import CONTROL, FAR_PLACES, FAR_ROUTERS, Lamps, cut_off, own_network, start_far_routers, text_of
from rig import API, TALLY, at, expect, finish, tai
from sound_rig import STEREO, control
from twins_rig import HUB, ROUTERS, Nodes, hub_keys, place, venue_keys

own_network("10.9.0.1")
LAMPS = {"tally": [{"to": at(TALLY)}], "numbering": {"cameras": ["v/cam1", "v/cam2", "v/mic"]}}
START = {"initial": "v/cam1", "sound": {"format": STEREO}}
far = {"name": "g", "router": [place(n) for n in FAR_PLACES], "desk": place(1, listen=at(API + 1), **LAMPS)}
productions = [{"name": name, "routers": routers, "output": [{"name": "out", "deliver": ["h"], **START}]}
               for name, routers in (("p", ROUTERS), ("q", FAR_ROUTERS))]
venue = venue_keys(2, sound={"name": "mic", "format": STEREO, "test_tone": True})
with Nodes(text_of([venue], [hub_keys(**LAMPS), far], productions).replace("[video]\n", "[video]\nsound_channels = 2\n")) as show, Lamps() as lamps:
    start_far_routers(show)
    show.spawn([show.binary, "desk", "show.toml", "g/desk"], "g-desk.log")
    show.bring_up("v", *HUB)
    time.sleep(5)
    control("v/cam1 is red", lamps.now(), lamps.now() == {0: "red", 1: "off", 2: "off"})
    with cut_off(1, only_from=FAR_PLACES):
        time.sleep(2)
        take = {"changes": {"q/out": ["v/cam2"]}} if CONTROL else {"sound": {"q/out": ["v/mic"]}}
        control("the take", "", show.api("/v1/takes", take).get("result") == "ack")
        since = tai() + 1
        time.sleep(6)
        said = [colour for when, index, colour in lamps.words[:] if when > since and index == (1 if CONTROL else 2)]
        expect("only red", said, set(said) == {"red"})
finish()
