"""The log has what each level carried. A file removes a second level, which stops about a delay before the frame that `apply` prints.
So `apply` must say that, and the log's notice must be unsure from no later than the first frame that lacks it.

With --control the level stays, and the file changes its `initial`.
"""
import re
import time

from essence_rig import CONTROL, INPUTS, JPEG, MONO, Monitors, Show, Source, Sources, conclude, give_up, plain_show, venue, wait_for

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "mix"), (3, "voice"))]


def keys(*initials):
    return plain_show(
        [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
               sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
        [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("out")}, "sound": [
            {"format": MONO, "initial": initial, "rtp": {"to": monitors.to(f"level {number}")}}
            for number, initial in enumerate(initials, 1)]}])


OLD, NEW = keys("v/mix", "v/mix"), keys("v/mix", "v/voice") if CONTROL else keys("v/mix")
with Sources([camera, *sounds]), monitors, Show(OLD) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    time.sleep(2)
    status, said = show.apply(NEW)
    if status or not (printed := re.search(r"at frame (\d+)", said)):
        give_up(said)
    time.sleep(2)
    aired = [frame for frame, heard in monitors.sounds("level 2").items() if heard == ((2, 1),)]
    if len(aired) < 50:
        give_up("the level did not air")
    early = int(printed[1]) - 1 - max(aired)
    wait_for(lambda: any(row.get("notice") == "show_file" for row in show.log_rows("p/out")), 20)
    unsure_from = [row["unsure_from"] for row in show.log_rows("p/out") if row.get("notice") == "show_file" and "unsure_from" in row]
    is_told = "sound2 stops at once" in said and len(unsure_from) == 1 and max(aired) - 150 < unsure_from[0] <= max(aired) + 1
    conclude(early <= 2 or is_told, f"the mix stopped {early} frames before the printed frame, and the log is unsure from {unsure_from}")
