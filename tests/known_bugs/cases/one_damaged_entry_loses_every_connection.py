"""Two senders have been moved. While the receiver is down, one byte of the first one's entry in `.nmos/` is damaged.

The second should still be where it was connected. --control damages nothing.
"""
import glob

import os
import signal
import time

from connectors_rig import CONTROL, Nmos, count_in, nmos_keys, to_port
from rig import MONITOR, camera_keys, expect, finish, give_up, only, output_keys
from twins_rig import HUB, Nodes, Tap, hub_keys, venue_keys, whole_text

hub = hub_keys()
hub["receiver"][0].update(nmos_keys())
text = whole_text([venue_keys([camera_keys(0), camera_keys(1)])], [hub], [output_keys(0), output_keys(1)])
with Nodes(text) as show, Tap(MONITOR + 6) as second:
    show.bring_up("v", *HUB)
    receiver = Nmos("senders")
    for n in (0, 1):
        receiver.must(receiver.ids()[f"p/out{n}"], to_port(MONITOR + 4 + 2 * n))
    show.end("h/receiver", by=signal.SIGTERM)
    files = sorted(glob.glob(os.path.join(show.folder, "stores", ".nmos", "*")))
    if not files:
        give_up("there is no file in .nmos/")
    with open(files[0], "r+b") as file:
        place_of_port = file.read().find(str(MONITOR + 4).encode())
        if not CONTROL:
            file.seek(max(place_of_port, 0))
            file.write(b"\0")
    show.start("h/receiver")
    time.sleep(5)
    packets = count_in(second, 2)
    expect("the second stream is where it was connected", f"{packets} packets; NMOS alarms {list(only(show.alarms(), 'nmos'))}", packets)
finish()
