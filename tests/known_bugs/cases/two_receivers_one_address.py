"""A control system moves a sender of one receiver to a new address. While that receiver is paused, it moves a sender of another to the same.

The device should get one stream. --control has no pause.
"""
import signal
import time

from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from rig import MONITOR, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, TWIN, Tap, hub_keys, place, venue_keys, whole_text

hub = hub_keys()
hub["receiver"] = [place(8, **nmos_keys(0)), place(9, **nmos_keys(1))]
outputs = [output_keys(n, deliver=[name]) for n, name in enumerate(("h/receiver", TWIN))]
with Nodes(whole_text([venue_keys([camera_keys(0), camera_keys(1)])], [hub], outputs)) as show, Tap(MONITOR + 4) as device:
    show.bring_up("v", *HUB, TWIN)
    first, second = Nmos("senders", 0), Nmos("senders", 1)
    first.must(first.ids()["p/out0"], to_port(MONITOR + 4))
    time.sleep(2)
    if not CONTROL:
        show.send(signal.SIGSTOP, "h/receiver")
    status, _ = second.patch(second.ids()["p/out1"], to_port(MONITOR + 4))
    show.send(signal.SIGCONT, "h/receiver")
    time.sleep(2)
    streams = {packet[8:12].hex() for _, packet in device.packets[-500:]}
    expect("the device gets one stream", f"answer {status}; SSRCs {streams}", len(streams) == 1)
finish()
