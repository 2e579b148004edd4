"""An output has three destinations with the default SDP names. A reload takes the first out of the list.

The others' SDP files should still describe their own streams. --control removes the last.
"""
import os
import re
import time

from connectors_rig import CONTROL, reload_all
from rig import MONITOR, at, camera_keys, expect, finish, give_up, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

A, B, C = MONITOR, MONITOR + 2, MONITOR + 4

def text(ports):
    return whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys(rtp=[{"to": at(port)} for port in ports])])

def files():
    folder = os.path.join(show.folder, "sdp/h/receiver/p")
    return {name: int(re.search(r"m=video (\d+)", show.read(os.path.join(folder, name)))[1]) for name in sorted(os.listdir(folder))}

with Nodes(text([A, B, C])) as show:
    show.bring_up("v", *HUB)
    time.sleep(1)
    before = files()
    left = [A, B] if CONTROL else [B, C]
    if not reload_all(show, text(left)):
        give_up("refused")
    after = files()
    print("before:", before, "\n after:", after)
    for name, port in before.items():
        if port in left:
            expect(f"{name} still describes port {port}", after.get(name), after.get(name) == port)
finish()
