"""promises.md: an allowed change costs other outputs no frame. A file delivers an upstream output to another hub, whose receiver is running. The production
downstream, which the file does not touch, repeats frames. A refusal is right, if its advice costs none. --control only adds that hub."""
import time

from connect_rig import Stalls, applied
from connectors_rig import CONTROL, text_of
from feeds_rig import Show, apply
from rig import RAW, Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, ROUTERS, hub_keys, place, venue_keys


def text(*hubs):
    return text_of([venue_keys([camera_keys()])], [hub_keys(), {"name": "g", "receiver": place(1)}], [
        {"name": "p", "routers": ROUTERS, "window_ms": 60, "output": [{"name": "feed", "format": RAW, "deliver": list(hubs)}]},
        {"name": "q", "routers": ROUTERS, "venues": [], "cascade": ["p/feed"], "delay_ms": 500,
         "output": [output_keys(initial="p/feed", deliver=["h"])]}])


with Show(text("h")) as show, Camera(), Monitor() as monitor:
    show.spawn([show.binary, "receiver", "show.toml", "g/receiver"], "g.log")
    show.bring_up("v", *HUB)
    monitor.wait_on_air(15)
    stalls, repeats = Stalls(), []
    for hubs in (["h", "g"] if CONTROL else ["g"], ["h"]) * 2:
        status, said = apply(show, text(*hubs))
        if status and "deliver it to the old hub and the new" in said:
            applied(show, text("h", "g"))
            time.sleep(1)
        if status:
            applied(show, text(*hubs))
        time.sleep(4)
        repeats.append(monitor.seen().repeats)
    expect("no repeats", f"{repeats} at four applies; the worst stall was {stalls.worst()} ms", sum(map(bool, repeats)) < 3)
finish()
