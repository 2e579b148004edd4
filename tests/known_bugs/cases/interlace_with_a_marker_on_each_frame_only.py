"""An interlaced encoder sets the marker bit at the end of each frame, and not of each field.

rtp.md: if an encoder misuses the marker bit, the picture airs a period later, under an alarm.
--control has an encoder that never sets it, which is the greater misuse.
"""
import time

from connectors_rig import CONTROL, FieldCamera, INTERLACED, fresh_share
from rig import Monitor, camera_keys, expect, finish, output_keys
from sound_rig import sound_alarms
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

text = whole_text([venue_keys([camera_keys(format=INTERLACED)])], [hub_keys()], [output_keys(format=INTERLACED)], fps="25")
with Nodes(text) as show, Monitor() as monitor, FieldCamera() as camera:
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    camera.marks = lambda field: field == 1 and not CONTROL
    time.sleep(3)
    share = fresh_share(monitor, 3)
    expect("the camera airs", f"{share:.0%} of fields are new; alarms {sound_alarms(show.alarms())}", share > 0.8)
finish()
