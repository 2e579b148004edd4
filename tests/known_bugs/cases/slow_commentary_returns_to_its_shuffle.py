"""A shuffle stops waiting for a dead commentary. That must air again when it returns, though it comes 60 ms after the mix.
With --control it never dies."""
import time

from essence_rig import CONTROL, INPUTS, JPEG, MONO, STEREO, Monitors, Show, Source, Sources, conclude, plain_show, tai, venue

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source("mix", "sound", 2, INPUTS + 2, ["v"]), Source("voice", "sound", 3, INPUTS + 3, ["v"], late={"v": 0.06})]
KEYS = plain_show(
    [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
           sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
    [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("out")},
      "sound": {"format": STEREO, "follow": "venue", "channels": [1, "v/voice:1"], "rtp": {"to": monitors.to("sound")}}}])

with Sources([camera, *sounds]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    sources.set("voice", on=CONTROL)
    time.sleep(2)
    sources.set("voice", on=True)
    time.sleep(1)
    back = tai()
    time.sleep(3)
    heard = list(monitors.sounds("sound", 2, back).values())
    both = heard.count(((2, 1), (3, 1)))
    conclude(both > len(heard) / 2, f"both sounds were in {both} of {len(heard)} frames")
