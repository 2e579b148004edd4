"""A locked source sends L16 stereo in full packets of 7.5 ms, two at a time. The network swaps the two of a pair, so that one comes a few
microseconds after the other.

sound-rtp.md: packets may be of any length, out of order or in bursts, and the gateway waits 10 ms for a missing one.
--control keeps each pair in order.
"""
from connectors_rig import CONTROL
from rig import expect, finish
from sound_rig import Microphone, exactly, listen, noise, on_air, settle, sound_keys

FORMAT, SIZE = "L16/48000/2", 4


class InPairs(Microphone):
    swaps, held = False, None

    def make(self, now):
        for instant, packet in super().make(now):
            if self.held is None:
                self.held = packet
                continue
            pair, self.held = [self.held, packet], None
            for each in reversed(pair) if self.swaps else pair:
                yield instant, each


with on_air(sound=sound_keys(FORMAT)) as show, InPairs(noise(SIZE), samples=360) as microphone:
    is_right = exactly(noise(SIZE), SIZE)
    settle(show, is_right, SIZE)
    microphone.swaps = not CONTROL
    heard, alarms = listen(show, 5, is_right, SIZE)
    expect("no sound is lost", f"{heard}; alarms {alarms}", heard.clean(700))
finish()
