"""A show runs, and then a rehearsal of the same `name`, on other stores. The show's stores are then copied whole to a new place.

It should start on its last take. --control has no rehearsal.
"""
import shutil

from connectors_rig import CONTROL
from operator_rig import Plant, show_text
from rig import expect, finish, wait_for
from twins_rig import HUB

with Plant(show_text()) as show:
    show.start("v", *HUB)
    show.wait_live()
    show.take("p/o", "v/cam2")
    show.stop()
    if not CONTROL:
        show.write(show_text(top='stores = "rehearsal"\n'), "rehearsal.toml")
        show.up("rehearsal.toml")
        if not wait_for(show.is_live, 6):
            show.run("start", "p")
        show.wait_live()
        for camera in (3, 1, 3, 1, 3):
            show.take("p/o", f"v/cam{camera}")
        show.stop()
    shutil.copytree(show.path("stores", "h"), show.path("big-disk", "h"))
    show.write(show_text(top='stores = "big-disk"\n'))
    show.start("v", *HUB)
    is_live = wait_for(show.is_live, 12)
    expect("it is on air", show.kinds(), is_live)
finish()
