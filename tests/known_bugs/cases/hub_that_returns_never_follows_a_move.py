"""A hub with p's routers and a desk loses power, and so does the venue. p is moved to three new routers, and goes on air there.
The power returns, to the hub first. Its machines have the new file, which names the new routers, and they reach all three.

They must follow it. Instead the old routers run a schedule of their own, their desk acknowledges takes that never air, and the venue
feeds only them, so the output stays dark. With --control the new three were spares in the first file.
"""
import signal
import sys
import time

import rig
from operator_rig import ROUTERS, Plant, place
from rig import API, PANEL, Camera, Monitor, at, expect, finish, give_up, wait_for

NEW, SIX = ["h/r4", "h/r5", "h/r6"], (2, 3, 4, 7, 8, 9)


def text(places, routers):
    hub = {"name": "h", "router": [place(n) for n in places], "receiver": [place(5)],
           "desk": [place(6, name="desk", listen=at(API)), place(1, name="desk2", listen=at(PANEL))]}
    tables = [("venue", {"name": "v", **place(0), "camera": [rig.camera_keys(0), rig.camera_keys(1)]}), ("hub", hub),
              ("production", {"name": "p", "delay_ms": 200, "window_ms": 40, "routers": routers, "output": [rig.output_keys(0)]})]
    return ('name = "cup"\n[video]\nmbps = 1\n[network]\npaths = 2\ndelay_ms = 5\n'
            + "".join(f"[[{kind}]]\n" + rig._keys(table) for kind, table in tables))


with Plant(text(SIX if "--control" in sys.argv else SIX[:3], ROUTERS)) as show, Camera(0, 1), Camera(1, 2), Monitor() as monitor:
    show.start(*ROUTERS, "v", "h/receiver", "h/desk")
    show.wait_live()
    show.stop(*ROUTERS, "v", "h/desk", how=signal.SIGKILL)
    show.stop()
    show.write(text(SIX, NEW))
    show.must("secrets", "show.toml")
    for router in NEW:
        show.own_machine(router)
    show.start(*NEW, "h/receiver", "h/desk2")
    time.sleep(2)
    if not wait_for(lambda: show.api("/v1/outputs", port=PANEL)["outputs"][0]["live"], 15):
        give_up("p did not start on its new routers")
    show.start(*ROUTERS)
    time.sleep(5)
    show.start("v", "h/desk")
    time.sleep(10)
    answer = show.api("/v1/takes", {"changes": {"p/out0": ["v/cam1"]}})
    time.sleep(1)
    monitor.seen()
    time.sleep(2)
    seen, program = monitor.seen(), show.api("/v1/outputs", port=PANEL)["outputs"][0]["program"]
    expect("an acknowledged take is in the schedule that airs", (answer.get("result"), program),
           answer.get("result") != "ack" or program == ["v/cam1"])
    expect("pictures", seen, len(seen.fresh) > 10)
finish()
