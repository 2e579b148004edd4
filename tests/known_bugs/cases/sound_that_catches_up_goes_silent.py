"""A sound that is held up by half a second and catches up within 3 s costs nothing, if the delay has room (sound-rtp.md). If it catches up at
twice its pace, it passes for 96 kHz, and goes silent. --locked is a locked sound. With --control it catches up at three times its pace.
"""
import sys
import time

from rig import camera_keys, expect, finish, output_keys, tai
from sound_rig import Ear, Microphone, level_keys, sound_keys, tone
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

PACE = 3 if "--control" in sys.argv else 2


class Held(Microphone):
    since = float("inf")

    def make(self, now):
        for instant, packet in super().make(now):
            yield max(instant, self.since + 0.5 + (instant - self.since) / PACE) if instant >= self.since else instant, packet


TEXT = whole_text([venue_keys([camera_keys(sound=sound_keys(free="--locked" not in sys.argv))])], [hub_keys()],
                  [output_keys(sound=level_keys())], delay_ms=900)
with Nodes(TEXT) as show, Ear() as ear, Held(tone()) as microphone:
    show.bring_up("v", *HUB)
    time.sleep(6)
    ear.packets.clear()
    microphone.since = tai()
    time.sleep(4)
    silent = sum(not any(payload) for _, _, payload, _ in ear.packets[:])
expect("no silence", f"{silent} ms", silent < 100)
finish()
