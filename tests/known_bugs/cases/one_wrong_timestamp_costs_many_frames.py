"""A locked camera has 150 ms of latency, well inside the delay of 400. Now and then one frame's timestamp is 140 ms too far ahead, so it is
still not ahead of its arrival. All other frames are right.

One wrong timestamp should cost at most that frame and the next. --control's wrong stamps are 140 ms behind.
"""
import collections
import time

from connectors_rig import CONTROL
from rig import Camera, Monitor, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

class Late(Camera):
    wrong = 0
    def stamp(self, index, instant):
        error, self.wrong = self.wrong, 0
        return round(instant * 90000) - 8 * 1800 + error

with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys()], delay_ms=400)) as show, Late() as camera, Monitor() as monitor:
    show.bring_up("v", *HUB)
    monitor.wait_on_air(15)
    costs = []
    for _ in range(5):
        camera.wrong = 7 * 1800 * (-1 if CONTROL else 1)
        time.sleep(1.2)
        seen = monitor.seen()
        usual = collections.Counter((frame.stamp - 1800 * frame.index) % 2**32 for frame in seen.fresh)
        costs.append((seen.repeats, len(seen.fresh) - max(usual.values())))
    print("alarms:", only(show.alarms()))
    expect("(repeats, pictures at a wrong instant) for each: 2 in all at most", costs, sorted(map(sum, costs))[2] <= 2)
finish()
