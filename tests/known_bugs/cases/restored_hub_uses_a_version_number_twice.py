"""After a restore, one version number has two files, `apply` says that all nodes have the new one, and a cut freezes.

r1 is backed up. The restore is tried once, as a careful engineer would, which makes version 1,000,001, and a camera is added.
Later the hub's routers and its desk lose their disks, and the same backup is restored. The order makes 1,000,001 again, which is
below what the gateway has. The next `apply` adds a camera, and says "All 6 nodes have it". The gateway has another file under that
number and never takes this one, so a take of the new camera is acknowledged, and freezes the output.
With --control the restore is not tried beforehand.
"""
import shutil
import signal
import time

from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, give_up, show_text, wait_for


def restore(*lost):
    plant.stop(*lost, how=signal.SIGKILL)
    for machine in lost:
        shutil.rmtree(plant.path(machine, "stores"))
    plant.copy(plant.path("vault", "r1"), plant.path("h/r1", "stores/h/r1"))
    plant.start(*lost)
    time.sleep(8)
    if plant.run("eng", "start", "p").status:
        plant.run("eng", "start", "p", must=True)
    time.sleep(2)


def add_camera(number):
    plant.write("eng", "show.toml", plant.run("eng", "show", must=True).out)
    plant.edit("eng", "cameras = 5" if "cameras = 5" in plant.read("eng") else "cameras = 4", f"cameras = {number}")
    return plant.run("eng", "apply", "show.toml")


def air():
    return (plant.outputs().get("p/out1", {}).get("air") or {}).get("state")


with Plant() as plant:
    plant.found(show_text())
    plant.take("p/out1", "v/cam4")
    time.sleep(2)
    plant.stop("h/r1")
    plant.copy(plant.path("h/r1", "stores/h/r1"), plant.path("vault", "r1"))
    plant.start("h/r1")
    time.sleep(2)
    if not CONTROL:
        restore(*ROUTERS)
    if add_camera(5).status:
        give_up("the first camera was not added")

    restore(*ROUTERS, "h/desk")
    applied = add_camera(6)
    print(applied.text)
    if applied.status or "All 6 nodes have it" not in applied.text:
        expect("`apply` does not claim what is not so", "it does not", not CONTROL)
        finish()
    print(plant.take("p/out1", "v/cam6"))
    time.sleep(3)
    wait_for(lambda: air() == "on_air", 12)
    expect("the camera that all nodes have is on air", air(), air() == "on_air")
    finish()
