"""A control system moves a sender of one receiver to a new address, and then a sender of a receiver in another hub to the same.

The device should get one stream. --control puts both receivers in one hub.
"""
import time

from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from rig import MONITOR, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, TWIN, Tap, hub_keys, place, venue_keys, whole_text

OTHER = TWIN if CONTROL else "g/receiver"
hubs = [{**hub_keys(), "receiver": [place(8, **nmos_keys(0))]}]
if CONTROL:
    hubs[0]["receiver"].append(place(9, **nmos_keys(1)))
else:
    hubs.append({"name": "g", "receiver": [place(9, **nmos_keys(1))]})
outputs = [output_keys(n, deliver=[name]) for n, name in enumerate(("h/receiver", OTHER))]
with Nodes(whole_text([venue_keys([camera_keys(0), camera_keys(1)])], hubs, outputs)) as show, Tap(MONITOR + 4) as device:
    show.spawn([show.binary, "receiver", "show.toml", OTHER], "other.log")
    show.bring_up("v", *HUB)
    first, second = Nmos("senders", 0), Nmos("senders", 1)
    first.must(first.ids()["p/out0"], to_port(MONITOR + 4))
    time.sleep(2)
    status, _ = second.patch(second.ids()["p/out1"], to_port(MONITOR + 4))
    time.sleep(2)
    streams = {packet[8:12].hex() for _, packet in device.packets[-500:]}
    expect("the device gets one stream", f"answer {status}; SSRCs {streams}", len(streams) == 1)
finish()
