"""The disk of the nodes' homes is full. A reload adds a camera, which is taken. The file then gets a slip, and the power is cut.

That camera should be on air again. --control leaves room on the disk. It needs root.
"""
import signal
import time

from operator_rig import Plant, show_text
from rig import expect, finish, wait_for
from store_rig import CONTROL, leave_free, mount, private_mounts, unmount
from twins_rig import HUB

private_mounts()
with Plant(show_text()) as show:
    notes = show.path("stores", ".nodes")
    mount(notes, 1)
    try:
        show.start("v", *HUB)
        show.wait_live()
        if not CONTROL:
            leave_free(notes, 0)
        show.write(show_text(cameras=5))
        show.reload()
        time.sleep(2)
        show.take("p/o", "v/cam5")
        show.write(show_text(cameras=5) + "oops\n")
        show.stop(how=signal.SIGKILL)
        show.start("v", *HUB)
        wait_for(show.is_live, 12)
        time.sleep(2)
        program = show.outputs().get("p/o", {}).get("program")
        expect("v/cam5 is on air", program, program == ["v/cam5"])
    finally:
        unmount(notes)
finish()
