"""A gateway that crashes puts its lamps out (venue-returns.md). Run as containers.md says, as a container's one process, it does not:
the kernel ends its guard with it. Twelve crashes, since it is a race. With --control it has no process namespace of its own. It needs root.
"""
import os
import signal
import time

from connectors_rig import CONTROL, Lamps
from feeds_rig import children
from rig import TALLY, at, expect, finish, give_up, wait_for
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OUTPUT = [{"name": "out", "initial": "v/cam1", "on_air": True}]
with Nodes(whole_text([venue_keys(2, tally=[{"to": at(TALLY)}])], [hub_keys()], OUTPUT)) as show, Lamps() as lamps:
    show.bring_up(*HUB)
    after = []
    for _ in range(12):
        lamps.words.clear()
        box = show.spawn(["unshare", *["--pid"] * (not CONTROL), "--kill-child", show.binary, "venue", "show.toml", "v"], "v.log")
        wait_for(lambda: lamps.now().get(0) == "red", 15) or give_up("the lamp is not lit")
        time.sleep(1)
        os.kill(*children(box.pid), signal.SIGKILL)
        time.sleep(0.7)
        after.append(lamps.now()[0])
expect("the lamp is dark after each", after, "red" not in after)
finish()
