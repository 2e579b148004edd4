"""On air, the link `current` is pointed at another day's folder, the show is reloaded, and an output is cut.

The routers' files should stay with the stores that they run on. --control leaves the link alone.
"""
import os
import shutil
import time
from pathlib import Path

from operator_rig import Plant, show_text
from rig import expect, finish
from store_rig import CONTROL

with Plant(show_text()) as show:
    for day, cameras in (("day1", 4), ("day2", 5)):
        shutil.copytree(show.path("secrets"), show.path(day, "secrets"))
        show.write(show_text(cameras=cameras), f"{day}/show.toml")
    os.symlink("day1", show.path("current"))
    show.up("current/show.toml")
    show.wait_live()
    if not CONTROL:
        os.symlink("day2", show.path("next"))
        os.rename(show.path("next"), show.path("current"))
    show.reload()
    time.sleep(2)
    show.take("p/o", "v/cam2")
    time.sleep(3)
    strays = [str(file.relative_to(show.path())) for file in Path(show.path("day2")).glob("stores/h/**/*") if file.is_file()]
    expect("no node's file in the other folder", strays, not strays)
finish()
