"""A hub is lost with the engineers' folder. The show comes back from a backup, with a new key and `--start-catalogue`.

The folder has no note of the last version, so q, which was added later, now counts as founded with the show. It starts in its
old era, whose seats `Seatings::has_ended` ignores. The next plain move takes q off air for good. --control keeps the note."""
import glob
import os
import shutil
import signal
import subprocess
import time

from record_rig import CONTROL, expect, finish, routers, say
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A], "productions": [production("p", A)]}
with Tools(show) as plant:
    plant.found(*show["nodes"])
    show["productions"].append(production("q", A, deliver=["a"]))
    plant.must_change(), plant.be_live(), plant.cut("q/o", "v/cam2"), time.sleep(2), plant.end(by=signal.SIGTERM)
    subprocess.run(["cp", "-a", plant.store("a/r1"), plant.folder + "/backup"], check=True)
    for file in [] if CONTROL else glob.glob(plant.engineers + "/secrets/show.*"):
        os.remove(file)
    plant.must("secrets", "show.toml", "--new-key")
    for name in show["nodes"]:
        shutil.rmtree(plant.home(name)), plant.install(name)
    os.makedirs(plant.home("a/r1") + "/stores/a")
    subprocess.run(["cp", "-a", plant.folder + "/backup", plant.store("a/r1")], check=True)
    plant.start(*show["nodes"]), time.sleep(7)
    plant.must_change("--force", "--start-catalogue"), plant.must("start", "p"), plant.must("start", "q")
    show["nodes"] += B
    plant.must_change(), plant.start(*B)
    show["productions"][1]["routers"] = B
    plant.must_change(), time.sleep(20)
    is_live = plant.is_live()
    expect("q is live", (plant.outputs()["q/o"]["air"], {alarm[:3] for alarm in plant.alarms()}), is_live)
    if not is_live:
        say(plant.run("start", "q"), plant.state("q/o"))
finish()
