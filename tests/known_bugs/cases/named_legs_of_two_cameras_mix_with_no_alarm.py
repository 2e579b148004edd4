"""Two streams at one input "must not mix". Both legs name an encoder's addresses, but the second leg brings another channel of that
encoder, as after a slip in its group. The channels share a source port, a fixed SSRC and their sequence numbers. Pictures made of both
cameras go to air, unmarked and with no alarm.

With --apart their sequence numbers differ, and the camera freezes though its first leg is whole. With --control the legs have no `sender`.
"""
import sys

from connect_rig import TwoLegged
from feeds_rig import CONTROL, Show
from rig import CAMERA, Monitor, camera_keys, expect, finish, output_keys
from sound_rig import BLUE, Leg, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text

TEXT = whole_text([venue_keys([camera_keys(**two_legs(CAMERA, not CONTROL))])], [hub_keys()], [output_keys()], delay_ms=400)


class Channel(TwoLegged):
    def make(self, now):
        self.next = self.next or int(now * 50) + 2
        self.ssrc = 1
        self.sequence = self.next * 24 - (0 if "--apart" not in sys.argv else 9000 * self.tag)
        return super().make(now)


with Show(TEXT) as show, Monitor() as monitor, Channel([Leg(CAMERA)], scan=0.018):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    with Channel([Leg(CAMERA + 1, BLUE)], tag=2, scan=0.018):
        standing = [kind for kind in show.alarms_during(8) if kind.startswith("rtp_") and not kind.startswith("rtp_out")]
        seen = monitor.seen()
    expect("only the camera (1) airs", f"{seen}; {dict(seen.tags)}; alarms {standing}", set(seen.tags) == {1} and seen.damaged <= 3 and seen.repeats <= 50)
finish()
