"""Either of two legs may fail at no cost, if they are up to 50 ms apart. A free camera's legs are 40 ms apart, and the early one fails.

With --control the camera is locked.
"""
import time

from connect_rig import TwoLegged
from feeds_rig import CONTROL, Show
from rig import CAMERA, Monitor, camera_keys, expect, finish, give_up, output_keys
from sound_rig import BLUE, Leg, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text

TEXT = whole_text([venue_keys([camera_keys(free=not CONTROL, **two_legs(CAMERA))])], [hub_keys()], [output_keys()], delay_ms=400)
red, blue = Leg(CAMERA), Leg(CAMERA + 1, BLUE, delay=0.04)
with Show(TEXT) as show, Monitor() as monitor, TwoLegged([red, blue]):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    time.sleep(3)
    if monitor.seen().repeats:
        give_up("it repeats with both legs")
    red.is_up = False
    time.sleep(5)
    seen = monitor.seen()
    expect("no repeat", seen, not seen.repeats)
finish()
