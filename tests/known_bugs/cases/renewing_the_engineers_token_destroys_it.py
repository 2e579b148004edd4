"""The changelog says to renew an old `engineer.token`, which never expires. The printed command destroys it.

The shell empties the file, and `token add` then refuses, since the token has not ended. It stays in force.
With --control the token is withdrawn first.
"""
import subprocess
import time

from upkeep_rig import BASE, CONTROL, ENV, NEW, Plant, at, expect, finish, give_up, show_text, wait_for

with Plant() as plant:
    plant.run("eng", "init", "--address", at(BASE), "--venues", "1", must=True)
    plant.write("eng", "show.toml", show_text())
    plant.run("eng", "secrets", "show.toml", must=True)
    plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV,
                                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not wait_for(lambda: plant.run("eng", "status").status == 0, 20):
        give_up("the old token does not work")
    old = plant.read("eng", "secrets/engineer.token").strip()
    if CONTROL:
        plant.run("eng", "token", "withdraw", "engineer", must=True)
    subprocess.run(f"{NEW} token add engineer -p '*' --supervisor --days 30 > secrets/engineer.token", shell=True, cwd=plant.path("eng"), env=ENV)
    time.sleep(2)
    done = plant.run("eng", "status")
    expect("`framelock status` works", done.text.splitlines()[0], done.status == 0)
    status = plant.api("/v1/outputs", token=old)[0]
    expect("the old token is dead", status, status == 401)
    finish()
