"""A new port waits for an old one that may only have paused. It must not wait for one that is closed.
With --control the encoder only pauses."""
import time

from connectors_rig import CONTROL
from rig import Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, Camera(tag=2) as second:
    second.paused = True
    with Camera(tag=1) as first:
        first.paused, second.paused = CONTROL, not CONTROL
        show.bring_up("v", *HUB)
        monitor.wait_on_air()
    second.paused = True
    time.sleep(0.3)
    second.paused = False
    monitor.seen()
    time.sleep(4)
    seen = monitor.seen()
    expect("over 100 pictures of the restarted encoder (2) in 4 s", dict(seen.tags), seen.tags[2] > 100)
finish()
