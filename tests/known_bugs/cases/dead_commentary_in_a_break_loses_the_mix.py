"""A level's fallback acts when its own sound dies, and a dead sound silences only its own channels.

A level has the venue's mix on channel 1 and a commentary on channel 2, and a spare for the mix. In a break the output is on
bars, and the commentary is off for three seconds. The level falls back to the spare, which does nothing for channel 2. After
the break it stays there, so the healthy mix is off air.

With --control the commentary is off just as long, but before the break.
"""
import time

from essence_rig import (CONTROL, INPUTS, JPEG, MONO, STEREO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, runs,
                         tai, venue)

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "mix"), (3, "voice"), (4, "spare"))]
KEYS = plain_show(
    [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
           sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
    [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("out")},
      "sound": {"format": STEREO, "follow": "venue", "channels": [1, "v/voice:1"], "fallback": ["v/spare"],
                "rtp": {"to": monitors.to("sound")}}}], stills=["bars"])
RIGHT = ((2, 1), (3, 1))

with Sources([camera, *sounds]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    start = tai()
    time.sleep(2)
    if list(monitors.sounds("sound", 2, start).values()).count(RIGHT) < 50:
        give_up("the level did not air")

    def pause_the_commentary():
        sources.set("voice", on=False)
        time.sleep(3)
        sources.set("voice", on=True)

    steps = [lambda: show.must("take", "p/out", "still/bars"), pause_the_commentary]
    for step in steps[::-1] if CONTROL else steps:
        step()
        time.sleep(1)
    show.must("take", "p/out", "v/cam")
    time.sleep(1)
    back = tai()
    time.sleep(3)
    print("as (sound, channel); 2 is the mix, 3 the commentary and 4 the spare:", runs(monitors.sounds("sound", 2, start)))
    heard = list(monitors.sounds("sound", 2, back).values())
    conclude(heard.count(RIGHT) > 0.8 * len(heard) > 0,
             f"after the break, the mix was in {heard.count(RIGHT)} of {len(heard)} frames; it never died")
