"""A router's store is backed up before the first take. The production later begins afresh, and the backup is put back.

It is this show's own, so no alarm should stand. --control makes one take before the backup.
"""
import os
import shutil
import time

from connectors_rig import CONTROL
from operator_rig import Plant, show_text, start_with_an_order
from rig import expect, finish

with Plant(show_text()) as show:
    start_with_an_order(show, "p")
    if CONTROL:
        show.take("p/o", "v/cam2")
    time.sleep(3)
    show.stop()
    shutil.copytree(show.path("stores/h/r3"), show.path("backup"))
    for production in ("q", "p"):
        show.stop()
        show.write(show_text(production))
        start_with_an_order(show, production)
        show.take(f"{production}/o", "v/cam3")
        time.sleep(1)
    show.stop("h/r3")
    shutil.rmtree(show.path("stores/h/r3"))
    os.rename(show.path("backup"), show.path("stores/h/r3"))
    show.start("h/r3")
    time.sleep(12)
    expect("its log is not held back", show.kinds(), "as_run_failing" not in show.kinds())
finish()
