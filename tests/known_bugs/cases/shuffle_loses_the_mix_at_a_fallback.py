"""A fallback changes only what is dead, and holds a healthy sound.

A level follows the venue's mix, and is cut to the shuffle of docs/sound.md: channels "1-2" of the mix, and a commentary on
3 and 4. The camera dies, and the picture falls back to bars. The mix is healthy, yet channels 1 and 2 go silent. A second
output falls back to another venue's camera, and gets that venue's mix under the same commentary.

With --control the levels have the same list as their own `channels`, and nobody cuts to the shuffle.
"""
import time

from essence_rig import (CONTROL, INPUTS, JPEG, MONO, STEREO, Monitors, Show, Source, Sources, conclude, give_up, plain_show,
                         runs, tai, venue, wait_for)

cam, far_cam = Source("cam", "picture", 1, INPUTS + 1, ["v"]), Source("far cam", "picture", 2, INPUTS + 2, ["w"])
mix, far_mix = (Source(name, "sound", tag, INPUTS + tag, [site], channels=2) for tag, name, site in ((3, "mix", "v"), (4, "far mix", "w")))
voice = Source("voice", "sound", 5, INPUTS + 5, ["v"])
monitors, CHANNELS, OUTPUTS = Monitors(), ["1-2", "v/voice:1", "v/voice:1"], {"one": "bars", "two": "w/cam"}
KEYS = plain_show(
    [venue("v", [{"name": "cam", "rtp": cam.rtp, "format": JPEG}],
           sound=[{"name": "mix", "rtp": mix.rtp, "format": STEREO}, {"name": "voice", "rtp": voice.rtp, "format": MONO}]),
     venue("w", [{"name": "cam", "rtp": far_cam.rtp, "format": JPEG}], sound=[{"name": "mix", "rtp": far_mix.rtp, "format": STEREO}])],
    [{"name": name, "format": JPEG, "initial": "v/cam", "fallback": fallback, "rtp": {"to": monitors.to(name)},
      "sound": {"format": "L24/48000/4", "follow": "venue", "channels": CHANNELS if CONTROL else ["1-2", "silence", "silence"],
                "rtp": {"to": monitors.to(name + " sound")}}} for name, fallback in OUTPUTS.items()],
    {"shuffle": [{"name": "spanish", "channels": CHANNELS}]})
RIGHT = ((3, 1), (3, 2), (5, 1), (5, 1))

with Sources([cam, far_cam, mix, far_mix, voice]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air(*OUTPUTS)
    for name in () if CONTROL else OUTPUTS:
        show.must("take", "--sound", "p/" + name, "p/spanish")
    time.sleep(1.5)
    start = tai()
    time.sleep(1)
    if any(list(monitors.sounds(name + " sound", 4, start).values()).count(RIGHT) < 30 for name in OUTPUTS):
        give_up("the shuffle did not air")
    sources.set("cam", on=False)
    if not wait_for(lambda: all(show.output("p/" + name)["program"] != ["v/cam"] for name in OUTPUTS), 10):
        give_up("the pictures did not fall back")
    time.sleep(1)
    fallen = tai()
    time.sleep(3)
    shares = []
    for name in OUTPUTS:
        print(name, "as (sound, channel):", runs(monitors.sounds(name + " sound", 4, start)))
        heard = list(monitors.sounds(name + " sound", 4, fallen).values())
        shares.append(heard.count(RIGHT) / max(1, len(heard)))
    print("alarms:", show.alarm_kinds())
    conclude(min(shares) > 0.8, "after the fallback, the healthy mix was in " + " and ".join(f"{share:.0%}" for share in shares) + " of frames")
