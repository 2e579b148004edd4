"""An H.264 hand-off has its sound in step. After a gap of over 10 s in its input, it sends silence for the whole gap, and no
pictures. So the picture's timestamps jump and the sound's do not. ffmpeg at the taker closes the jump, and has the sound late by the
whole gap for the rest of the call.

`framelock hand-off` runs by itself, and its receiver is killed and is back in 12 s. With --control the gap is 3 s.
"""
import signal
import time

from feeds_rig import CONTROL, SRT_PORT, Flashing, Show, beeps, beeps_of, flashes_of
from rig import MONITOR, at, camera_keys, expect, finish, give_up, output_keys
from sound_rig import SOUND_OUT, STEREO, Microphone, sound_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

GAP, URL = 3 if CONTROL else 12, f"srt://{at(SRT_PORT)}"
sound = {"format": STEREO, "rtp": {"to": at(SOUND_OUT), "sdp": "both.sdp"}}
output = output_keys(rtp={"to": at(MONITOR), "sdp": "both.sdp"}, sound=sound)
text = whole_text([venue_keys([camera_keys(0, sound=sound_keys())])], [hub_keys()], [output], delay_ms=400)

with Show(text) as show, Flashing(), Microphone(beeps(2)):
    show.bring_up("v", *HUB)
    time.sleep(2)
    far = show.spawn(["ffmpeg", "-v", "error", "-i", URL + "?mode=listener", "-c", "copy", "far.mkv"], "far.log")
    show.spawn([show.binary, "hand-off", "--video-rate", "1M", "both.sdp", URL], "hand-off.log")
    time.sleep(8)
    show.end("h/receiver")
    time.sleep(GAP)
    show.start("h/receiver")
    time.sleep(10)
    if far.poll() is not None:
        give_up("the call has ended: " + show.read("far.log"))
    far.send_signal(signal.SIGINT)
    far.wait(10)
    flashes, sounds = flashes_of(show.folder + "/far.mkv")[1], beeps_of(show.folder + "/far.mkv", 2)[0]
    if min(len(flashes), len(sounds)) < 20:
        give_up("too little was handed off")
    expect("the taker's last beep goes with its last flash", f"flash at {flashes[-1]:.2f} s, beep at {sounds[-1]:.2f} s",
           abs(flashes[-1] - sounds[-1]) < 1.1)
finish()
