"""A token is withdrawn. The desk's machine is then lost, and set up again with the first tokens.json. The routers are
restored from backups that were made before the secrets were replaced, and in each the copy of the tokens is damaged.

With --control the copies are whole.
"""
import glob
import os
import shutil

from upkeep_rig import CONTROL, ROUTERS, Plant, expect, finish, give_up, show_text, wait_for

with Plant() as plant:
    plant.prepare(show_text())
    anna = plant.run("eng", "token", "add", "anna", "-p", "p", must=True).out.strip()

    def set_up_desk():
        plant.write("h/desk", "show.toml", show_text())
        plant.copy(plant.path("eng", "secrets", "tokens.json"), plant.path("h/desk", "secrets", "tokens.json"))

    set_up_desk()
    plant.start()
    plant.apply_new(must=True)
    plant.must_be_live()
    plant.run("h/desk", "token", "withdraw", "anna", must=True)
    if not wait_for(lambda: all(plant.run(router, "token", "list").out.split()[:1] == ["chief"] for router in ROUTERS), 10):
        give_up("the withdrawal has not spread")
    plant.stop()
    plant.lose("h/desk")
    set_up_desk()
    for router in ROUTERS:
        plant.copy(store := plant.path(router, "stores", router), plant.path(router, "backup"))
        shutil.rmtree(store)
        plant.copy(plant.path(router, "backup"), store)
        if not CONTROL:
            os.truncate(max(glob.glob(store + "/tokens-*.json"), key=os.path.getsize), 40)
    for step in "123":
        plant.run("eng", "secrets", "show.toml", "--replace", step, must=True)
    plant.hand_out()
    plant.start()
    is_back = wait_for(lambda: plant.is_live() or ("start_needs_order" in str(plant.alarms()) and plant.run("eng", "start", "p").status == 0), 30)
    expect("the backups start", is_back or plant.alarms(), is_back)
    plant.take("p/out1", "v/cam2")
    status = plant.api("/v1/outputs", token=anna)[0]
    expect("the withdrawn token gets 401", status, status == 401)
    finish()
