"""As recovery_without_the_note_breaks_the_next_move, but the catalogue then loses two disks and is ordered again, while q runs on other routers.

Nodes once ignored q's seats then, and the next plain move took it off air. --control keeps the note of the last version."""
import glob
import os
import shutil
import signal
import subprocess
import time

from record_rig import CONTROL, expect, finish, routers
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", A)], "top": {"catalogue": {"routers": A}}}
with Tools(show) as plant:
    plant.found(*show["nodes"])
    show["productions"].append(production("q", B, deliver=["a"]))
    plant.must_change(), plant.be_live(), plant.cut("q/o", "v/cam2"), time.sleep(2), plant.end(by=signal.SIGTERM)
    for hub in "ab":
        subprocess.run(["cp", "-a", plant.store(f"{hub}/r1"), f"{plant.folder}/backup-{hub}"], check=True)
    for file in [] if CONTROL else glob.glob(plant.engineers + "/secrets/show.*"):
        os.remove(file)
    plant.must("secrets", "show.toml", "--new-key")
    for name in show["nodes"]:
        shutil.rmtree(plant.home(name)), plant.install(name)
    for hub in "ab":
        os.makedirs(plant.home(f"{hub}/r1") + f"/stores/{hub}")
        subprocess.run(["cp", "-a", f"{plant.folder}/backup-{hub}", plant.store(f"{hub}/r1")], check=True)
    plant.start(*show["nodes"]), time.sleep(7)
    plant.must_change("--force", "--start-catalogue"), plant.must("start", "p"), plant.must("start", "q")

    plant.end(*A[1:])
    for name in A[1:]:
        shutil.rmtree(plant.store(name))
    plant.start(*A[1:]), time.sleep(7)
    plant.must_change("--force", "--start-catalogue"), plant.must("start", "p"), plant.be_live()

    show["productions"][1]["routers"] = A
    plant.must_change(), time.sleep(20)
    expect("q is live", (plant.outputs()["q/o"]["air"], {alarm[:3] for alarm in plant.alarms()}), plant.is_live())
finish()
