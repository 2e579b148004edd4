"""rtp.md: a new port airs only if the old one is proved closed. The input listens at a wildcard, and the encoder has connected its socket to the gateway's
second address. The probe leaves from the first, so the open port is called closed. No stray may air for that. --control uses the first address."""
import time

from connectors_rig import CONTROL
from rig import CAMERA, HOST, Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

TO = HOST if CONTROL else "127.0.0.2", CAMERA
with Nodes(whole_text([venue_keys([camera_keys(rtp=f"0.0.0.0:{CAMERA}")])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, Camera(tag=1) as camera:
    camera.to = TO
    camera.socket.connect(TO)
    camera.paused = True
    show.bring_up("v", *HUB)
    camera.paused = False
    monitor.wait_on_air()
    camera.paused = True
    time.sleep(0.3)
    with Camera(tag=2):
        time.sleep(2)
        camera.paused = False
        time.sleep(3)
    seen = monitor.seen()
    expect("pictures of the camera (1), and none of the stray (2)", dict(seen.tags), seen.tags[1] and not seen.tags[2])
finish()
