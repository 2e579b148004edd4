"""A sound that is added on air begins on the frame that `apply` prints, and the log has what each level carried.

A file adds a second level, which carries the mix. Its samples air about 19 frames before the frame that `apply` prints, and
before the log's first row that has the level.

With --control the level is there from the start, and the file changes its `initial` to the mix.
"""
import re
import time

from essence_rig import CONTROL, INPUTS, JPEG, MONO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, venue

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "mix"), (3, "voice"))]


def keys(*initials):
    return plain_show(
        [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
               sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
        [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("out")}, "sound": [
            {"format": MONO, "initial": initial, "rtp": {"to": monitors.to(f"level {number}")}}
            for number, initial in enumerate(initials, 1)]}])


NEW, OLD = keys("v/mix", "v/mix"), keys("v/mix", "v/voice") if CONTROL else keys("v/mix")
with Sources([camera, *sounds]), monitors, Show(OLD) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    show.must("take", "p/out", "v/cam")
    time.sleep(1)
    status, said = show.apply(NEW)
    if status or not (printed := re.search(r"at frame (\d+)", said)):
        give_up(said)
    time.sleep(4)
    aired = [frame for frame, heard in monitors.sounds("level 2").items() if heard == ((2, 1),)]
    logged = [row["frame"] for row in show.log_rows("p/out") if row["heard"][1:] == ["v/mix"]]
    if len(aired) < 100 or not logged:
        give_up("the level did not air, or was not logged")
    early = int(printed[1]) - min(aired)
    conclude(early <= 2, f"the mix began {early} frames before the printed frame, and {logged[0] - min(aired)} before the log has it")
