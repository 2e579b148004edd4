"""An interlaced encoder ends each field with a marked packet that has only a row of length 0, as ST 2110-20 allows.

rtp.md: a raw row of length 0 is passed over. --control has the same encoder send progressive frames.
"""
import time

from connectors_rig import CONTROL, FieldCamera, INTERLACED, fresh_share
from rig import Monitor, RAW, camera_keys, expect, finish, output_keys
from sound_rig import sound_alarms
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

format = RAW if CONTROL else INTERLACED
text = whole_text([venue_keys([camera_keys(format=format)])], [hub_keys()], [output_keys(format=format)], fps="25")
with Nodes(text) as show, Monitor() as monitor, FieldCamera(1 if CONTROL else 2) as camera:
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    camera.closes = True
    time.sleep(3)
    share = fresh_share(monitor, 3)
    expect("the camera airs", f"{share:.0%} of what leaves is new; alarms {sound_alarms(show.alarms())}", share > 0.8)
finish()
