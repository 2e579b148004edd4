"""The "new bundles" of `apply --new` hold the old show's secrets, so the last show's bundles open the next.

After a second show is founded, a machine that kept its bundle from the first runs `join`. The refusal prints the new show's
id. With that id typed into the old bundle's `show` line, the machine joins, gets the show file, and its cameras air.
No bundle of the new show was ever given to it. A router's old bundle is likewise the new show's root.
With --control the three `--replace` steps are taken too.
"""
import re
import os

from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, show_text, slot, wait_for


def is_on_air():
    outputs = plant.outputs()
    return bool(outputs) and all(output["air"] and output["air"]["state"] == "on_air" for output in outputs.values())


with Plant() as plant:
    plant.found(show_text())
    plant.stop()
    old = plant.read("v", "secrets/v.bundle")
    plant.run("eng", "apply", "--new", "--yes", "show.toml", must=True)
    for step in "123" if CONTROL else "":
        plant.run("eng", "secrets", "show.toml", "--replace", step, must=True)
    hub = [node for node in plant.roles if node != "v"]
    plant.hand_out(*hub)
    for router in ROUTERS:
        plant.run(router, "reset", "show.toml", must=True)
    plant.token = plant.run("h/desk", "token", "add", "next chief", "-p", "*", "--supervisor", must=True).out.split()[0]
    plant.start(*hub)
    show = re.search(r"as show (\w{16})", plant.apply_new(must=True).text)[1]
    plant.must_be_live()

    def join(bundle):
        plant.write("v", "kept.bundle", bundle)
        os.chmod(plant.path("v", "kept.bundle"), 0o600)
        done = plant.run("v", "join", slot(1), "kept.bundle")
        print(done.text)
        return done

    plant.lose("v")
    join(old)
    if join(re.sub(r'(?m)^show = ".*"$', f'show = "{show}"', old)).status == 0:
        plant.start("v")
    aired = "v" in plant.processes and wait_for(is_on_air, 20)
    expect("the last show's secret opens nothing", "its cameras are on air" if aired else "nothing airs", not aired)
    finish()
