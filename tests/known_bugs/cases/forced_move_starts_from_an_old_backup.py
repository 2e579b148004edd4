"""p has moved from hub a to hub b, where a booking is cancelled. One router of a is restored from an earlier backup, on air.

Later b is lost, and p is forced to a. It should start on the initial cameras, with no bookings. It starts from the backup,
and the cancelled booking is back. --control restarts that router on its own store."""
import shutil
import signal
import subprocess
import time

from record_rig import CONTROL, expect, finish, give_up, routers, say
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production(name, A, deliver=["a"]) for name in "pq"],
        "top": {"catalogue": {"routers": A}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2")
    frame = plant.book("p/o", "v/cam4")
    plant.end("a/r1", by=signal.SIGTERM)
    subprocess.run(["cp", "-a", plant.store("a/r1"), plant.folder + "/backup"], check=True)
    plant.start("a/r1"), time.sleep(3)
    show["productions"][0]["routers"] = B
    plant.must_change(), plant.be_held_by("p", B), plant.cut("p/o", "v/cam3")
    say(plant.run("cancel", "p/o", "--frame", str(frame))), time.sleep(1)
    if plant.state("p/o")["booked"]:
        give_up("the booking was not cancelled")
    plant.end("a/r1")
    if not CONTROL:
        shutil.rmtree(plant.home("a/r1")), plant.install("a/r1")
        subprocess.run(["mkdir", "-p", plant.home("a/r1") + "/stores/a"], check=True)
        subprocess.run(["cp", "-a", plant.folder + "/backup", plant.store("a/r1")], check=True)
    plant.start("a/r1"), time.sleep(10), plant.end(*B), time.sleep(3)
    show["productions"][0]["routers"] = A
    plant.must_change("--force"), plant.be_live()
    state = plant.state("p/o")
    expect("v/cam1, and no booking", state, state["program"] == ["v/cam1"] and not state["booked"])
finish()
