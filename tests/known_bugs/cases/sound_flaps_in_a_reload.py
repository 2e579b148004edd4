"""A new show file gives a sound level another `initial`. The nodes are reloaded one at a time, a second apart, as
on machines of their own. The level must change from the old sound to the new once, and alike at two receivers.

With --control the new file changes only a label.
"""
import signal
import time

from media_rig import CONTROL, INPUTS, JPEG, MONO, Monitors, Show, Source, Sources, conclude, give_up, hub, tai, venue

picture = Source("picture", "picture", 1, INPUTS, ["v"])
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "english"), (3, "spanish"))]
monitors, RECEIVERS = Monitors(), ["h/receiver", "h/receiver2"]


def keys(initial, label):
    return {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1}, "hub": [hub("h", receivers=2)],
            "venue": [venue("v", [{"name": "a", "rtp": picture.rtp, "format": JPEG}],
                            sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
            "production": [{"name": "p", "window_ms": 40, "output": [
                {"name": "o", "label": label, "format": JPEG, "replicas": ["h/r1", "h/r2"],
                 "rtp": {"receiver": RECEIVERS[0], "to": monitors.to("picture")},
                 "sound": {"format": MONO, "initial": initial,
                           "rtp": [{"receiver": each, "to": monitors.to(each)} for each in RECEIVERS]}}]}]}


OLD, NEW = keys("v/english", "ONE"), keys("v/english" if CONTROL else "v/spanish", "TWO")
with Sources([picture, *sounds]), monitors, Show(OLD) as show:
    show.bring_up()
    monitors.wait_on_air("picture")
    time.sleep(1)
    start = tai()
    show.write(NEW)
    for name in show.nodes:
        show.send(signal.SIGHUP, name)
        time.sleep(1)
    first, second = ({frame: tag for frame, tag in monitors.sounds(each, start).items() if tag} for each in RECEIVERS)
    heard = [first[frame] for frame in sorted(first)]
    if len(heard) < 200 or heard[0] != 2 or heard[-1] != (2 if CONTROL else 3):
        give_up("the level did not go from the old file's sound to the new file's")
    changes = sum(one != other for one, other in zip(heard, heard[1:]))
    unlike = sum(first[frame] != second[frame] for frame in first.keys() & second.keys())
    print("".join(" .ES"[tag] for tag in heard))
    conclude(changes <= 1 and not unlike, f"the sound changed {changes} times, and the receivers differed in {unlike} frames")
