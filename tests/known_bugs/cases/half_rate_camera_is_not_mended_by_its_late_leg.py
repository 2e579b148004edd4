"""A leg mends the other's losses if it is up to 50 ms behind. A `half_rate` camera's legs are 46 ms apart. The early one loses a packet
in a hundred, and the late one nothing. With --control the camera has the full rate.
"""
import random
import time

from connect_rig import Stalls, TwoLegged
from feeds_rig import CONTROL, Show, alarms
from rig import CAMERA, Monitor, NOISE, camera_keys, expect, finish, output_keys
from sound_rig import BLUE, Leg, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text

early, late, chance = Leg(CAMERA), Leg(CAMERA + 1, BLUE, delay=0.046), random.Random(1)
TEXT = whole_text([venue_keys([camera_keys(half_rate=not CONTROL, **two_legs(CAMERA))])], [hub_keys()], [output_keys()], delay_ms=400)
with Show(TEXT) as show, Monitor() as monitor, TwoLegged([early, late], fps=50 if CONTROL else 25):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    stalls = Stalls()
    early.loses = lambda _: chance.random() < 0.01
    time.sleep(8)
    seen = monitor.seen()
    expect("no repeats", f"{seen}; longest stall {stalls.worst()} ms; {sorted(alarms(show))}", seen.repeats <= NOISE)
finish()
