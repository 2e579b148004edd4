"""A sender's new SSRC costs at most one frame (rtp.md). A free sound goes silent for half a second, though its port, sequence numbers and
timestamps run on. With --control the sound is locked.
"""
import sys

from rig import expect, finish
from sound_rig import Microphone, is_tone, listen, on_air, settle, sound_keys, tone

with on_air(sound_keys(free="--control" not in sys.argv)) as show, Microphone(tone()) as microphone:
    settle(show, is_tone)
    microphone.ssrc += 1
    heard, alarms = listen(show, 2, is_tone)
expect("little or no silence", heard, heard.silent <= 160)
finish()
