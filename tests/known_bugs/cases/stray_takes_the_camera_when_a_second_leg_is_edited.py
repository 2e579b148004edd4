"""A second sender "is ignored even after the first stops". A two-legged camera is on air, and another machine sends to its first leg
by mistake, ignored under `rtp_two_senders`. The engineer moves or removes `second_leg`, which should cost "a frame or two". The camera
never stops, yet the stray goes to air and stays there.

With --nmos a control system switches the second leg off instead. With --control the edit changes only `mbps`, or the activation nothing.
"""
import sys
import time

from connect_rig import TwoLegged, applied
from feeds_rig import CONTROL, Show, alarms
from rig import CAMERA, Monitor, at, camera_keys, expect, finish, give_up, output_keys
from sound_rig import BLUE, Leg, control
from twins_rig import HUB, hub_keys, venue_keys, whole_text
from control_rig import NMOS, Nmos


def text(turn):
    leg = {"second_leg": {"rtp": at(CAMERA + 1)}} if CONTROL or turn == 0 else {"second_leg": {"rtp": at(CAMERA + 1 + turn)}} if turn < 4 else {}
    return whole_text([venue_keys([{**camera_keys(), "mbps": 10 + turn, **leg}], nmos={"listen": at(NMOS)})], [hub_keys()], [output_keys()], delay_ms=400)


with Show(text(0)) as show, Monitor() as monitor, TwoLegged([Leg(CAMERA), Leg(CAMERA + 1, BLUE)], lag=0.006):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    with TwoLegged([Leg(CAMERA, "127.0.0.9")], tag=2):
        time.sleep(3)
        seen = monitor.seen()
        control("the stray is ignored", f"{dict(seen.tags)} {alarms(show).get('rtp_two_senders v/cam0')}", set(seen.tags) == {1})
        for turn in range(1, 5):
            if "--nmos" not in sys.argv:
                applied(show, text(turn))
            elif Nmos("receivers").patch("v/cam0", [{}, {"rtp_enabled": CONTROL or turn % 2 == 0}])[0] != 200:
                give_up("the activation was refused")
            time.sleep(3)
            seen = monitor.seen()
            expect(f"after edit {turn}, only the camera (1) airs", f"{dict(seen.tags)}; {alarms(show).get('rtp_two_senders v/cam0')}", set(seen.tags) == {1})
            if 2 in seen.tags:
                break
finish()
