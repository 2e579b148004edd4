"""docs/rtp.md: "Changing or removing a second leg on air costs a frame or two". A free camera and its sound lose far more,
though the first leg never stops. With --control they are locked.
"""
import time

from connect_rig import Stalls, TwoLegged, applied
from feeds_rig import CONTROL, Show
from rig import CAMERA, Monitor, at, camera_keys, expect, finish, output_keys, tai
from sound_rig import BLUE, Ear, Leg, Microphone, SOUND_IN, is_tone, level_keys, sound_keys, tone
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(has_legs):
    leg = lambda port: {"second_leg": {"rtp": at(port + 1)}} if has_legs else {}
    return whole_text([venue_keys([camera_keys(free=not CONTROL, sound=sound_keys(free=not CONTROL, **leg(SOUND_IN)), **leg(CAMERA))])],
                      [hub_keys()], [output_keys(sound=level_keys())], delay_ms=400)


with (Show(text(True)) as show, Monitor() as monitor, Ear() as ear, TwoLegged([Leg(CAMERA), Leg(CAMERA + 1, BLUE)]),
      Microphone(tone(), legs=[Leg(SOUND_IN), Leg(SOUND_IN + 1, BLUE)])):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    time.sleep(4)
    stalls, start = Stalls(), tai()
    monitor.seen()
    applied(show, text(False))
    time.sleep(2.5)
    seen, stall = monitor.seen(), stalls.worst()
    heard = ear.heard(start, tai(), is_tone)
    print("longest stall", stall, "ms")
    expect("at most 4 repeats", seen, seen.repeats <= 4)
    expect("at most 80 ms of silence", heard, heard.silent <= 80)
finish()
