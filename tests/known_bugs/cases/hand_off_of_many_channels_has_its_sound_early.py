"""An H.264 hand-off has its sound within 1 ms. A level of over 8 channels goes as Opus, and ffmpeg at the taker has it 6.5 ms early.
With --control the level has 8 channels.
"""
import time

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Flashing, Show, beeps, beeps_of, flashes_of, lags_of, taker
from rig import at, camera_keys, expect, finish, give_up, output_keys
from sound_rig import Microphone, sound_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

CHANNELS = 8 if CONTROL else 10
FORMAT = f"L24/48000/{CHANNELS}"
output = output_keys(sound={"format": FORMAT}, hand_off=[{"name": "far", "url": f"srt://{at(SRT_PORT)}", "port": SIDECAR_PORT, "mbps": 1}])
text = whole_text([venue_keys([camera_keys(0, sound=sound_keys(FORMAT))])], [hub_keys()], [output], delay_ms=400)
with Show(text) as show, Flashing(), Microphone(beeps(CHANNELS)):
    show.bring_up("v", *HUB)
    time.sleep(2)
    taker(show, f"srt://{at(SRT_PORT)}?mode=listener", "far")
    time.sleep(8)
    show.end("h/receiver", by=15)
    lags = sorted(lags_of(flashes_of(show.folder + "/far")[1], beeps_of(show.folder + "/far", CHANNELS)[0]))
    if len(lags) < 5:
        give_up("too little was handed off")
    expect("each beep is within 1 ms of its flash", lags, abs(lags[len(lags) // 2]) <= 1)
finish()
