"""A sender's move is scheduled for 8 s on, and answered 202. The receiver restarts before then.

The stream should move all the same. --control has no restart.
"""
import signal
import time

from connectors_rig import CONTROL, Nmos, count_in, nmos_keys, to_port
from rig import Camera, MONITOR, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, Tap, hub_keys, venue_keys, whole_text

hub = hub_keys()
hub["receiver"][0].update(nmos_keys())
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output_keys()])) as show, Tap(MONITOR + 2) as new_place, Camera():
    show.bring_up("v", *HUB)
    receiver = Nmos("senders")
    id = receiver.ids()["p/out0"]
    receiver.must(id, to_port(MONITOR + 2, activation={"mode": "activate_scheduled_relative", "requested_time": "8:0"}))
    if not CONTROL:
        show.end("h/receiver", by=signal.SIGTERM)
        show.start("h/receiver")
    time.sleep(10)
    packets = count_in(new_place, 2)
    expect("the stream is at its new address", f"{packets} packets; NMOS alarms {only(show.alarms(), 'nmos')}", packets)
finish()
