"""Every node is stopped in order. One day's file of h/r3's log can then no longer be opened (here a link to nowhere; a bad sector or the
wrong owner would do). The show starts, and is on air on all three routers. h/r1 and h/r2 are sound, and each has every cut.

One bad disk must fail no export, and the sound routers' `as_run_copying` must come to 0. With --control the file is left alone.
"""
import glob

import os
import time

from operator_rig import CONTROL, HUB, Plant, ROUTERS, hub, place, say, text_of
from rig import expect, finish

with Plant(text_of([{"name": "v", **place(0), "cameras": 4}], [hub()], [{"name": "p", "outputs": 1}])) as show:
    show.start("v", *HUB)
    show.wait_live()
    show.take("p/out1", "v/cam2")
    time.sleep(4)
    show.stop()
    day = glob.glob(show.path("stores/h/r3/as-run/*.db"))[0]
    if not CONTROL:
        os.remove(day)
        os.symlink(show.path("gone", "day.db"), day)
    show.start("v", *HUB)
    show.wait_live()
    show.take("p/out1", "v/cam3")
    time.sleep(20)
    say("alarms:", [alarm[:2] for alarm in show.alarms()])
    began = time.monotonic()
    answer = show.api("/v1/as-run")
    expect("the export is given", f"{answer.get('error', 200)}, after {time.monotonic() - began:.1f} s", "error" not in answer)
    nodes = show.api("/v1/status?metric=as_run_copying")["nodes"]
    copying = [metric["value"] for node in nodes if node["name"] in ROUTERS[:2] for metric in node.get("metrics", [])]
    expect("as_run_copying is 0 at h/r1 and h/r2", copying, copying == [0, 0])
finish()
