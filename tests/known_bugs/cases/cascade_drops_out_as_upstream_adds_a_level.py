"""Adding sound on air costs other outputs nothing, and no sound is missing without a fault.

Downstream has two levels and upstream one, so both carry upstream's first. A file adds a second level upstream. Downstream's
second level moves to it before it has any sound, and drops out. It is tried three times.

With --control upstream has both levels from the start, and the file changes the second one's `initial`.
"""
import re
import time

from essence_rig import (CONTROL, INPUTS, JPEG, MONO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, runs, tai,
                         venue)

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "mix"), (3, "voice"))]


def keys(*initials):
    show = plain_show(
        [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
               sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
        [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("up")}, "sound": [
            {"format": MONO, "initial": initial, "rtp": {"to": monitors.to(f"up {number}")}}
            for number, initial in enumerate(initials, 1)]}])
    show["production"].append({"name": "q", "delay_ms": 500, "window_ms": 60, "venues": [], "cascade": ["p/out"], "output": [
        {"name": "out", "format": JPEG, "initial": "p/out", "rtp": {"to": monitors.to("down")},
         "sound": [{"format": MONO, "rtp": {"to": monitors.to(f"down {number}")}} for number in (1, 2)]}]})
    return show


NEW, OLD = keys("v/mix", "v/voice"), keys("v/mix", "v/mix") if CONTROL else keys("v/mix")
gaps = []
with Sources([camera, *sounds]), monitors:
    for _ in range(3):
        with Show(OLD) as show:
            show.bring_up()
            monitors.wait_on_air("up", "down")
            time.sleep(1)
            start = tai()
            status, said = show.apply(NEW)
            if status:
                conclude(not CONTROL, "the file was refused: " + said)
            last = max(map(int, re.findall(r"at frame (\d+)", said)))
            time.sleep(max(3, last / 50 + 2 - tai()))
            first, second = (monitors.sounds(f"down {number}", 1, start) for number in (1, 2))
        print("downstream's second level, as (sound, channel):", runs(second))
        if second[min(second)] != ((2, 1),) or second[max(second)] != ((3, 1),):
            give_up("the level did not go from the mix to the commentary")
        gaps.append(sum(heard == (0,) and first.get(frame) == ((2, 1),) for frame, heard in second.items()))
conclude(sum(map(bool, gaps)) < 2, f"frames of silence at each change: {gaps}")
