"""docs/rtp.md: "Add the port to choose between two senders on one machine". Two channels of one encoder both send to a camera's two
legs, and the wrong one came first. The engineer applies the line that `rtp_two_senders` gives. The wrong one stays on air by its second leg,
and the alarm goes on giving the line that is already in the file.

With --control the camera has one leg.
"""
import re
import time

from connect_rig import TwoLegged, applied
from feeds_rig import CONTROL, Show, alarms
from rig import CAMERA, HOST, Monitor, camera_keys, expect, finish, give_up, output_keys, wait_for
from sound_rig import BLUE, Leg, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(sender):
    keys = {"sender": sender} if CONTROL else {**two_legs(CAMERA), "sender": sender}
    return whole_text([venue_keys([camera_keys(**keys)])], [hub_keys()], [output_keys()], delay_ms=400)


with Show(text(HOST)) as show, Monitor() as monitor, TwoLegged([Leg(CAMERA), Leg(CAMERA + 1, BLUE)], tag=2):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    with TwoLegged([Leg(CAMERA, own_port=True), Leg(CAMERA + 1, BLUE, own_port=True)], lag=0.004):
        advice = wait_for(lambda: alarms(show).get("rtp_two_senders v/cam0"), 8) or give_up("no alarm")
        print(advice)
        if "second_leg" in advice:
            give_up("the alarm's advice has changed, and this script must follow it")
        applied(show, text(re.search(r'sender = "(.*?)"', advice)[1]))
        time.sleep(2)
        monitor.seen()
        time.sleep(4)
        seen = monitor.seen()
        expect("the camera (1) airs", f"{dict(seen.tags)}; {alarms(show).get('rtp_two_senders v/cam0')}", set(seen.tags) == {1})
finish()
