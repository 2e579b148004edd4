"""An upgrade that is made again, after going back to 3.0.0, runs the first try's file and drops what that lacks.

The stores are backed up and restored as docs/deploying.md prints it, and the old secrets are copied back, at the nodes
and in the engineers' folder. On 3.0.0 two cameras are added. One is taken, and the other booked. Then the changelog's
steps are followed again, and the order that the alarm asks for is given. It needs RELEASED.
With --control there is no first try.
"""
import os
import time

from upkeep_rig import CONTROL, OLD, Plant, ROLES, ROUTERS, expect, finish, give_up, show_text, wait_for

with Plant() as plant:
    plant.run_released(show_text())
    if not CONTROL:
        time.sleep(2)
        plant.stop()
        for machine in ["eng", *ROLES]:
            plant.copy(plant.path(machine, "secrets"), plant.path("vault", machine, "secrets"))
        for router in ROUTERS:
            plant.copy(plant.path(router, "stores", router), plant.path("vault", router, "store"))
        if plant.upgrade().status:
            give_up("the first upgrade failed")
        plant.must_be_live()
        plant.stop()
        for machine in ["eng", *ROLES]:
            plant.copy(plant.path("vault", machine, "secrets", "."), plant.path(machine, "secrets"))
        for router in ROUTERS:
            store = plant.path(router, "stores", router)
            os.rename(store, store + ".old")
            plant.copy(plant.path("vault", router, "store"), store)
        plant.start(program=OLD)
        time.sleep(5)
        plant.run("eng", "start", "p", program=OLD)
        plant.must_be_live()

    plant.stop()
    for machine in ["eng", *ROLES]:
        plant.write(machine, "show.toml", show_text(cameras=6))
    plant.start(program=OLD)
    plant.must_be_live()
    plant.take("p/out1", "v/cam6")
    plant.book("p/out2", "v/cam5")
    time.sleep(3)
    before = plant.state()
    plant.stop()

    print("apply --new:", plant.upgrade().text)
    if not wait_for(plant.is_live, 12):
        print("start:", plant.run("eng", "start", "p").text)
        print("apply:", plant.run("eng", "apply", "show.toml").text)
    plant.must_be_live()
    time.sleep(3)
    expect(before, plant.state(), plant.state() == before)
    finish()
