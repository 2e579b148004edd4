""""Cuts from the console, the API and other desks reach every panel as 04 when they go to air". A panel connects a cold camera, which lands a
whole delay later. Meanwhile an operator takes a warm one, which airs first. No panel hears of it. With --control there is no connect.
"""
import time

from feeds_rig import CONTROL, Show
from rig import Panel, camera_keys, expect, finish
from twins_rig import HUB, hub_keys, venue_keys, whole_text

cameras = [{"name": "cam0"}, {"name": "cam1"}, camera_keys(2)]
TEXT = whole_text([venue_keys(cameras)], [hub_keys(**Panel.KEYS)], [{"name": "out0", "initial": "v/cam0"}], delay_ms=900, carry=["v/cam1"])
with Show(TEXT) as show:
    show.bring_up("v", *HUB)
    time.sleep(3)
    asker, watcher = Panel(), Panel()
    watcher.replies()
    if not CONTROL:
        asker.ask(2, 0, 0, 0, 2, seconds=0.15)
    print(show.take("p/out0", "v/cam1"))
    told = watcher.replies(0.2) + watcher.ask(1, 0, 0, 0, seconds=3.5)
    told = [each.hex(" ") for each in told if each != "ACK"]
    print("the log:", [(cut["frame"], cut["cameras"]) for cut in show.cuts() if "notice" not in cut])
    expect("04 for source 1", told, "04 00 00 00 01" in told)
finish()
