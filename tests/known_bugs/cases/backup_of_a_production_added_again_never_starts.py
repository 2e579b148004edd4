"""A hub is lost, and restored from a backup. Since the backup, q had been removed and added again. No order starts q.

The receiver, which is elsewhere, keeps the era of the second q, which bars every start of the first. --control leaves q alone."""
import shutil
import signal
import subprocess
import time

from record_rig import CONTROL, expect, finish, routers, say, wait_for
from tools_rig import Tools, production

A = routers("a")
show = {"nodes": ["v", "c/receiver", "a/desk", *A], "productions": [production(name, A, deliver=["c"]) for name in "pq"]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("q/o", "v/cam2"), time.sleep(2)
    plant.end("a/r1", by=signal.SIGTERM)
    subprocess.run(["cp", "-a", plant.store("a/r1"), plant.folder + "/backup"], check=True)
    plant.start("a/r1"), time.sleep(3)
    if not CONTROL:
        q = show["productions"].pop()
        plant.must_change(), time.sleep(2), show["productions"].append(q), plant.must_change(), plant.be_live(), time.sleep(2)
    plant.end("a/desk", *A)
    for name in ["a/desk", *A]:
        shutil.rmtree(plant.home(name)), plant.install(name)
    subprocess.run(["mkdir", "-p", plant.home("a/r1") + "/stores/a"], check=True)
    subprocess.run(["cp", "-a", plant.folder + "/backup", plant.store("a/r1")], check=True)
    plant.start("a/desk", *A), time.sleep(10), plant.must("start", "p")
    for _ in range(3):
        if not wait_for(plant.is_live, 3):
            say(plant.run("start", "q"))
            plant.end("c/receiver", by=signal.SIGTERM), plant.start("c/receiver")
    expect("q is live, after three orders at most", plant.is_live(), plant.is_live())
finish()
