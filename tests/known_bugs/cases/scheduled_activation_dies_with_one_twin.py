"""A move is scheduled at one twin receiver, and answered 202. That twin dies before its time.

The other twin's leg should move all the same, since one twin's loss costs nothing. --control kills the other twin.
"""
import time

from connectors_rig import CONTROL, Nmos, nmos_keys
from rig import Camera, HOST, MONITOR, at, camera_keys, expect, finish, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, PICTURE_LEGS, Pair, TWIN, hub_keys, venue_keys, whole_text

hub = hub_keys(twins=True)
for number, receiver in enumerate(hub["receiver"]):
    receiver.update(nmos_keys(number))
output = output_keys(rtp={"to": at(MONITOR + 4), "from": HOST, "twin": {"to": at(MONITOR + 6), "from": BLUE}})
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output])) as show, Pair(PICTURE_LEGS) as device, Camera():
    show.bring_up("v", *HUB, TWIN)
    time.sleep(2)
    twin = Nmos("senders")
    twin.must(twin.ids()["p/out0"], {"transport_params": [{"destination_port": port} for port in PICTURE_LEGS],
                                     "activation": {"mode": "activate_scheduled_relative", "requested_time": "4:0"}})
    time.sleep(2)
    show.end(TWIN if CONTROL else "h/receiver")
    time.sleep(4)
    legs_seen = device.watch(2)
    expect("the device gets the stream at its new addresses", legs_seen, legs_seen.either > 50)
finish()
