"""Destinations "can each be added, changed or removed with no effect on the others". A 5.1 level has one destination and a hand-off.
A monitor is added at the head of the list. The hand-off hangs up, and from then on sends 6.0 in LATM in place of 5.1.

With --remove the edit takes the one destination away. With --control the monitor is added at the end.
"""
import os
import subprocess
import sys
import time

from connect_rig import applied
from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Show, alarms, taker
from rig import Camera, at, camera_keys, expect, finish, output_keys, wait_for
from sound_rig import Microphone, SOUND_OUT, control, noise, sound_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

SIX = "L24/48000/6"
PLANT, MONITORING = {"to": at(SOUND_OUT), "channel_order": ["51"]}, {"to": at(SOUND_OUT + 2)}
HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}


def text(destinations):
    return whole_text([venue_keys([camera_keys(sound=sound_keys(SIX))])], [hub_keys()],
                      [output_keys(sound={"format": SIX, **({"rtp": destinations} if destinations else {})}, hand_off=[HAND_OFF])], delay_ms=400)


def track(show, name):
    return subprocess.run([*"ffprobe -v quiet -select_streams a -show_entries stream=codec_name,channels,channel_layout -of csv=p=0".split(),
                           f"{show.folder}/{name}"], capture_output=True, text=True).stdout.split("\n")[0]


with Show(text([PLANT])) as show, Camera(), Microphone(noise(18)):
    show.bring_up("v", *HUB)
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    far = taker(show, f"srt://{at(SRT_PORT)}", "before")
    time.sleep(4)
    control("the taker's sound", before := track(show, "before"), "5.1" in before and far.poll() is None)
    applied(show, text([PLANT, MONITORING] if CONTROL else [] if "--remove" in sys.argv else [MONITORING, PLANT]))
    time.sleep(4)
    size = os.path.getsize(show.folder + "/before")
    time.sleep(2)
    more = os.path.getsize(show.folder + "/before") - size
    expect("the call goes on", f"{more} bytes in 2 s", more > 0)
    far.terminate()
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    time.sleep(1)
    taker(show, f"srt://{at(SRT_PORT)}", "after")
    time.sleep(4)
    expect(f"the next call has {before}", after := track(show, "after"), after == before)
finish()
