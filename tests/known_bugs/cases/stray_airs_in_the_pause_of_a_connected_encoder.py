"""A new port on a camera's machine must wait 10 s while the old one is open. The camera's encoder has connected its socket, and pauses
for 2 s. The gateway asks from another port than the stream's, so the kernel answers that the open port is closed, and a stray airs.

With --control the socket is not connected.
"""
import time

from connectors_rig import CONTROL
from rig import Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, Camera(tag=1) as camera:
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    if not CONTROL:
        camera.socket.connect(camera.to)
    camera.paused = True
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
