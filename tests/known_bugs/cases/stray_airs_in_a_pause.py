"""A camera pauses for 2 s, and meanwhile another encoder on its machine starts to send to its address.

The stray should never air as the camera. --control starts the stray before the pause.
"""
import time

from connectors_rig import CONTROL
from rig import Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, Camera(tag=1) as camera:
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    camera.paused = not CONTROL
    time.sleep(0.3)
    with Camera(tag=2):
        time.sleep(1)
        camera.paused = True
        time.sleep(1)
        camera.paused = False
        time.sleep(3)
    seen = monitor.seen()
    expect("pictures of the camera (1), and none of the stray (2)", dict(seen.tags), seen.tags[1] and not seen.tags[2])
finish()
