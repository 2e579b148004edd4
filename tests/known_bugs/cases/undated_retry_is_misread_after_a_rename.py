"""switching.md: an undated retry gets the first answer for 30 s, and "a new show file does not change the answer". A booking is acknowledged, and
its camera is renamed. The retry gets 400, which says that nothing was sent to a router. With --swap two cameras swap names, and it gets `refused`.
The booking stands. --control renames another camera."""
import sys
import time

from feeds_rig import CONTROL, Show, apply
from rig import expect, finish, give_up
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(names):
    cameras = [{"name": name, "id": id} for name, id in zip(names, "abcd")]
    return whole_text([venue_keys(cameras)], [hub_keys()], [{"name": "out", "initial": "v/a"}])


with Show(text("abcd")) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    take = {"changes": {"p/out": ["v/b"]}, "frame": show.api("/v1/clock")["frame"] + 3000, "sender": "rundown", "sequence": 1}
    first = show.api("/v1/takes", take)
    status, said = apply(show, text("abce" if CONTROL else "acbd" if "--swap" in sys.argv else "aecd"))
    if first.get("result") != "ack" or status:
        give_up(f"{first} {said}")
    time.sleep(2)
    retry = show.api("/v1/takes", take)
    expect(first, f"{retry}, with {len(show.output()['bookings'])} booking", retry == first)
finish()
