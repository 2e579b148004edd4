"""switching.md: "A salvo happens whole or not at all". A salvo of two outputs is booked, and a forced file removes one of its cameras. The other output still cuts.
--control removes another camera."""
import time

from connect_rig import applied
from feeds_rig import CONTROL, Show
from rig import expect, finish
from sound_rig import control
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(cameras):
    return whole_text([venue_keys([{"name": name} for name in cameras])], [hub_keys()], [{"name": name, "initial": "v/a"} for name in ("key", "fill")])


with Show(text("abcd")) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    answer = show.api("/v1/takes", {"changes": {"p/key": ["v/b"], "p/fill": ["v/c"]}, "frame": show.api("/v1/clock")["frame"] + 400})
    control("the booking", answer, answer.get("result") == "ack")
    applied(show, text("abc" if CONTROL else "abd"), "--force")
    time.sleep(9)
    shown = [output["program"][0] for output in show.api("/v1/outputs")["outputs"]]
    expect("both cut, or neither", shown, shown in (["v/a", "v/a"], ["v/b", "v/c"]))
finish()
