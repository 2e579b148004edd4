"""A cascade's levels pass bit for bit, and a cut upstream is faded downstream just as it is upstream.

Upstream is cut from a camera to bars, so its level fades to silence. Downstream stays on the cascade. Its 4 ms are not the
camera's sound fading out, but a ramp from the last sample, as after a lost frame.

With --control upstream is cut between two cameras.
"""
import time

from essence_rig import CONTROL, INPUTS, JPEG, MONO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, venue

cameras = [Source(f"cam{tag}", "picture", tag, INPUTS + tag, ["v"]) for tag in (1, 2)]
sounds, monitors = [Source(f"mic{tag}", "sound", tag, INPUTS + tag, ["v"]) for tag in (3, 4)], Monitors()


def output(name, initial):
    return {"name": "out", "format": JPEG, "initial": initial, "rtp": {"to": monitors.to(name)},
            "sound": {"format": MONO, "rtp": {"to": monitors.to(name + " sound")}}}


KEYS = plain_show([venue("v", [{"name": camera.name, "rtp": camera.rtp, "format": JPEG, "sound": {"rtp": sound.rtp, "format": MONO}}
                               for camera, sound in zip(cameras, sounds)])], [output("up", "v/cam1")], stills=["bars"])
KEYS["production"].append({"name": "q", "delay_ms": 500, "window_ms": 60, "venues": [], "cascade": ["p/out"],
                           "output": [output("down", "p/out")]})

with Sources(cameras + sounds), monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("up", "down")
    cuts = []
    for source in ["v/cam2" if CONTROL else "still/bars", "v/cam1"] * 5:
        cuts.append(show.take("p/out", source)["frame"])
        time.sleep(0.8)
    time.sleep(1)
    heard = [monitors.sounds(name) for name in ("up sound", "down sound")]
    up, down = ({packet[4:8]: packet[12:] for _, packet in monitors.packets[name]} for name in ("up sound", "down sound"))
    clean = [cut for cut in cuts if all(heard[0].get(frame, 1) == heard[1].get(frame) for frame in (cut - 1, cut, cut + 1))]
    if len(clean) < 6:
        give_up("sound was lost round the cuts")
    stamps = {cut: [((960 * cut + 48 * n) % (1 << 32)).to_bytes(4, "big") for n in range(20)] for cut in clean}
    unlike = sum(any(stamp in up and stamp in down and up[stamp] != down[stamp] for stamp in stamps[cut]) for cut in clean)
    conclude(unlike < 2, f"downstream's samples differed from upstream's at {unlike} of {len(clean)} cuts")
