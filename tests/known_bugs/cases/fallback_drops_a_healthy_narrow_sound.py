"""A fallback holds a healthy sound. A level with channels = [1, 2] airs a mono mix on its left. The camera dies, the output falls
back to bars, and the healthy mix goes off air. --control: the mix is stereo."""
import time

from essence_rig import CONTROL, INPUTS, JPEG, MONO, STEREO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, tai, venue, wait_for

camera, mix, monitors = Source("cam", "picture", 1, INPUTS + 1, ["v"]), Source("mix", "sound", 3, INPUTS + 3, ["v"], channels=1 + CONTROL), Monitors()
KEYS = plain_show([venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}], sound=[{"name": "mix", "rtp": mix.rtp, "format": STEREO if CONTROL else MONO}])],
                  [{"name": "out", "format": JPEG, "initial": "v/cam", "fallback": ["bars"], "rtp": {"to": monitors.to("out")},
                    "sound": {"format": STEREO, "follow": "venue", "channels": [1, 2], "rtp": {"to": monitors.to("sound")}}}])


def frames_with_the_mix():
    start = tai()
    time.sleep(2)
    return sum(each[0] == (3, 1) for each in monitors.sounds("sound", 2, start).values())


with Sources([camera, mix]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    if (before := frames_with_the_mix()) < 70:
        give_up("the mix did not air")
    sources.set("cam", on=False)
    fell_back = wait_for(lambda: show.output("p/out")["program"] == ["still/bars"], 20)
    time.sleep(1.5)
    after = frames_with_the_mix()
    conclude(fell_back and after >= 70, f"fell back: {fell_back}; the mix was in {before} of 100 frames before, and {after} after")
