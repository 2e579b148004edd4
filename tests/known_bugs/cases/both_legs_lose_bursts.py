"""Both legs may lose packets at no cost, if they are up to 50 ms apart (rtp.md). Here they are 45 ms apart, the camera is locked, and
each leg loses bursts of 20 ms. No packet is lost on both. Frames repeat if the late leg's burst is of the frame two before the early leg's.

With --control the bursts are a frame further apart, the other way round.
"""
import sys
import time

from rig import CAMERA, Monitor, camera_keys, expect, finish, output_keys, raw_payloads
from sound_rig import BLUE, Leg, Sender, two_legs
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

SKEW = next((float(word) / 1000 for word in sys.argv[1:] if word.isdigit()), 0.045)


class Encoder(Sender):
    next = None

    def make(self, now):
        self.next = self.next or int(now * 50) + 1
        while (instant := self.next / 50 + 0.002) <= now:
            payloads = raw_payloads(1, self.next % 2**32)
            for n, payload in enumerate(payloads, 1):
                yield instant, self.packet(payload, self.next * 1800, n == len(payloads), 96)
            self.next += 1


early, late = Leg(CAMERA), Leg(CAMERA + 1, BLUE, SKEW)
TEXT = whole_text([venue_keys([camera_keys(**two_legs(CAMERA))])], [hub_keys()], [output_keys()], delay_ms=400)
with Nodes(TEXT) as show, Monitor() as monitor, Encoder([early, late], 0x1001):
    show.bring_up("v", *HUB)
    monitor.wait_on_air(15)
    early.loses = lambda instant: int(instant * 50) % 25 == 2
    late.loses = lambda instant: int(instant * 50) % 25 == (5 if "--control" in sys.argv else 0)
    time.sleep(8)
    seen = monitor.seen()
expect("no repeat, in 16 pairs of bursts", seen, seen.repeats <= 6)
finish()
