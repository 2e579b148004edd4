"""A cut that aired is missing from the as-run log, in two parts.

1. The three disks hang. A take gets no answer, but airs for two seconds. All three routers lose power. The log must have that cut,
   since it "has every cut that went to air".
2. With --file: an output that has never been cut gets another `initial` sound, by a restart of each node in turn on the new
   file. It must get a `show_file` notice.

--control leaves the disks healthy, or with --file cuts the output once first. It needs `cc`.
"""
import os
import shutil
import signal
import sys
import time

from rig import expect, finish, give_up, wait_for
from store_rig import CONTROL, Commands, Plant
from twins_rig import HUB, ROUTERS, hub_keys, venue_keys, whole_text


def text(voice):
    sounds = [{"name": name, "format": "L24/48000/2", "test_tone": True} for name in ("anna", "ben")]
    output = {"name": "out0", "sound": [{"format": "L24/48000/2", "initial": voice}]}
    return whole_text([venue_keys(4, sound=sounds)], [hub_keys()], [output], carry="all")


with Plant(text("v/anna")) as show:
    show.allow_slow_disks()
    show.up()
    if "--file" in sys.argv:
        if CONTROL:
            show.cut("v/cam2")
        time.sleep(3)
        show.write(text("v/ben"))
        for name in "v", *HUB:
            show.end(name, by=signal.SIGTERM)
            show.start(name)
            show.comes_up()
            show.wait_for_votes(*ROUTERS)
        time.sleep(3)
        if show.output()["heard"] != ["v/ben"]:
            give_up(f"the new file is not in use: {show.output()}")
        rows = [(row["heard"], row.get("notice")) for row in show.rows()]
        expect("the last row is a notice that names v/ben", rows, rows and rows[-1][0] == ["v/ben"])
        finish()

    show.cut("v/cam2")
    time.sleep(3)
    for router in ROUTERS * (not CONTROL):
        shutil.copytree(show.store(router), os.path.join(show.folder, "synced", router))
        show.slow(router, 60000)
    Commands(show.token).send("take", changes={"p/out0": ["v/cam3"]})
    if not wait_for(lambda: show.output()["program"] == ["v/cam3"], 3):
        expect("a cut that cannot be saved may be kept off the air", "it was", True)
        finish()
    time.sleep(2)
    show.end(*ROUTERS)
    for router in ROUTERS:
        show.slow(router, 0)
        # What was never synced is lost with the power. A killed process leaves it to the kernel, so it is dropped here.
        # The files are written in place, since a store with new ones is a copy, and needs an order.
        if not CONTROL:
            shutil.rmtree(os.path.join(show.store(router), "as-run"))
            shutil.copytree(os.path.join(show.folder, "synced", router), show.store(router), dirs_exist_ok=True)
    show.start(*ROUTERS)
    show.wait_for_votes(*ROUTERS)
    time.sleep(3)
    rows = [(row["cameras"][0], row["operator"] or row["notice"]) for row in show.rows()]
    expect("the log has the cut to v/cam3", rows, ("v/cam3", "tester") in rows)
finish()
