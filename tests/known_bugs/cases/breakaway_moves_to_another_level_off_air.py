"""An output has two sound levels, and level 1 is broken away. Level 1 is then taken out of the file, by the manual's way
for a change that is not allowed on air: stop every node in good order, and start them again.

The level that is left was never broken away, so it must follow the picture. With --control no level is removed.
"""
import time

from operator_rig import CONTROL, HUB, Plant, hub, place, say, text_of
from rig import MONITOR, at, expect, finish, give_up

STEREO = "L24/48000/2"
COMMENTARY = {"format": STEREO, "initial": "v/english", "rtp": {"to": at(MONITOR + 4), "sdp": "commentary.sdp"}}
EFFECTS = {"format": STEREO, "follow": "venue", "rtp": {"to": at(MONITOR + 6), "sdp": "effects.sdp"}}


def text(*levels):
    sounds = [{"name": name, "format": STEREO, "test_tone": True} for name in ("mix", "english", "french")]
    return text_of([{"name": "v", **place(0), "cameras": 2, "sound": sounds}], [hub()],
                   [{"name": "p", "output": [{"name": "out1", "sound": list(levels)}]}])


def heard():
    return show.outputs()["p/out1"]["heard"]


with Plant(text(COMMENTARY, EFFECTS)) as show:
    show.start("v", *HUB)
    show.wait_live()
    show.acked("/v1/takes", {"sound": {"p/out1": ["v/french", None]}})
    time.sleep(1)
    if heard() != ["v/french", "v/mix"]:
        give_up(heard())
    say("before: commentary and effects carry", heard())
    show.stop()
    show.write(text(COMMENTARY, EFFECTS) if CONTROL else text(EFFECTS))
    show.start("v", *HUB)
    show.wait_live()
    time.sleep(1)
    say("alarms:", show.kinds())
    expect("the effects level carries v/mix", heard()[-1], heard()[-1] == "v/mix")
finish()
