"""Three routers start again on one disk with 5 MiB free. The show must go live.

--control leaves 60 MiB. It needs root.
"""
import os
import signal
import time

from rig import expect, finish
from store_rig import CONTROL, Plant, leave_free, mount, plain_text, private_mounts, unmount
from twins_rig import HUB, ROUTERS

private_mounts()
with Plant(plain_text()) as show:
    disk = os.path.dirname(show.store(ROUTERS[0]))
    try:
        mount(disk, 300)
        show.up()
        show.cut("v/cam2")
        time.sleep(1)
        show.end("v", *HUB, by=signal.SIGTERM)
        leave_free(disk, 60 if CONTROL else 5)
        show.start("v", *HUB)
        is_live = show.comes_up()
        expect("the show comes up", is_live, is_live)
    finally:
        unmount(disk)
finish()
