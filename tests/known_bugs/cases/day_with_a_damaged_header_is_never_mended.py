"""One bit is wrong in the header of one router's file for a day of the as-run log, where SQLite keeps the format's number. The
router takes it for a later release's file. It never sets it aside or copies the day again, and cannot write its log, so
the log has one copy fewer.

It passes if that router has the whole log again within 20 s. --control: the wrong bit is in the header's first word."""
import os
import signal
import time

from seats_rig import CONTROL, Plant, expect, finish, production, routers, show_text, wait_for

EDGE, SEATS = ["v", "a/receiver", "a/desk"], routers("a")

with Plant(show_text(EDGE + SEATS, [production("p", SEATS)])) as plant:
    plant.found(*EDGE, *SEATS)
    plant.cut("p/out0", "v/cam1")
    time.sleep(4)
    plant.end("a/r3", by=signal.SIGTERM)
    folder = os.path.join(plant.store("a/r3"), "as-run")
    with open(os.path.join(folder, min(os.listdir(folder))), "r+b") as day:
        day.seek(at := 1 if CONTROL else 60)
        byte = day.read(1)[0]
        day.seek(at)
        day.write(bytes([byte ^ 0x80]))
    plant.start("a/r3")
    is_whole = wait_for(lambda: ("a/r3", {}, 0) in plant.metric("as_run_copying"), 20, 1)
    expect("as_run_copying is 0 at a/r3", (is_whole, [alarm[1::2] for alarm in plant.alarms() if alarm[1].startswith(("as_run", "store"))]), is_whole)
    finish()
