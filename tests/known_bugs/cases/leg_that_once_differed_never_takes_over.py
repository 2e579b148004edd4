"""Either of two legs may fail at no cost. The first leg damages one byte of one packet, and fails 0.3 s later. The second leg is
whole all along, but is ignored for good, and the camera stays frozen.

With --queue nothing is damaged: the second leg is 2.5 s behind when the first fails, and then on time again. With --control neither happens.
"""
import sys
import time

from connect_rig import TwoLegged
from feeds_rig import CONTROL, Show, alarms
from rig import CAMERA, Monitor, camera_keys, expect, finish, output_keys
from sound_rig import BLUE, Leg, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text

TEXT = whole_text([venue_keys([camera_keys(**two_legs(CAMERA))])], [hub_keys()], [output_keys()], delay_ms=400)


class DamagesOne:
    def __init__(self, leg):
        self.leg, self.socket = leg, leg.socket

    def sendto(self, packet, to):
        self.leg.socket = self.socket
        self.socket.sendto(packet[:-1] + bytes([packet[-1] ^ 1]), to)


red, blue = Leg(CAMERA), Leg(CAMERA + 1, BLUE, delay=0.005)
blue.is_up = False
with Show(TEXT) as show, Monitor() as monitor, TwoLegged([red, blue]):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    blue.is_up = True
    time.sleep(2)
    if "--queue" in sys.argv and not CONTROL:
        while blue.delay < 2.5:
            blue.delay += 0.01
            time.sleep(0.01)
        time.sleep(4)
    elif not CONTROL:
        red.socket = DamagesOne(red)
    time.sleep(0.3)
    red.is_up = False
    while blue.delay > 0.011:
        time.sleep(0.01)
        blue.delay -= 0.008
    time.sleep(5)
    monitor.seen()
    time.sleep(8)
    seen = monitor.seen()
    expect("the second leg airs", f"{seen}; {alarms(show).get('rtp_two_senders v/cam0')}", len(seen.fresh) > 300)
finish()
