"""A camera is on air, and a stray encoder on another machine sends to its address, and is ignored. The gateway restarts.
The camera's frames come 6 ms after the stray's.

The stray should never air as the camera. --control has no restart.
"""
import signal
import time

from connectors_rig import CONTROL
from rig import Camera, Monitor, camera_keys, expect, finish, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text


class Later(Camera):
    def send(self, packets):
        time.sleep(0.006)
        super().send(packets)


with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, Later(tag=1):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    with Camera(tag=2, source=BLUE):
        time.sleep(2)
        for _ in range(3):
            if not CONTROL:
                show.end("v", by=signal.SIGTERM)
                show.start("v")
            time.sleep(5)
        seen = monitor.seen()
        expect("pictures of the camera (1), and none of the stray (2)", dict(seen.tags), seen.tags[1] and not seen.tags[2])
finish()
