"""`framelock reset` makes the routers forget withdrawals, so the engineers' old tokens.json brings a token back.

A supervisor's token is made in the engineers' folder, and later withdrawn at the desk, as docs/security.md says. All three
routers save that. The next show is begun by `apply --new` and `reset`, on the same routers and a new desk machine, which is
given its bundle and tokens.json as docs/deploying.md says. The withdrawn token cuts again.
With --control the desk's machine is replaced in the same way, but the show goes on.
"""
import time

from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, give_up, show_text

with Plant() as plant:
    plant.write("eng", "show.toml", show_text())
    plant.run("eng", "secrets", "show.toml", must=True)
    leaver = plant.run("eng", "token", "add", "leaver", "-p", "*", "--supervisor", must=True).out.split()[0]
    plant.found(show_text())
    plant.take("p/out1", "v/cam2", leaver)
    if "dead at every desk" not in (said := plant.run("h/desk", "token", "withdraw", "leaver").text):
        give_up(said)
    time.sleep(3)
    plant.stop()
    plant.lose("h/desk")

    if not CONTROL:
        plant.run("eng", "apply", "--new", "--yes", "show.toml", must=True)
    plant.hand_out()
    plant.write("h/desk", "show.toml", plant.read("eng"))
    plant.copy(plant.path("eng", "secrets", "tokens.json"), plant.path("h/desk", "secrets", "tokens.json"))
    for router in ROUTERS:
        plant.run(router, "reset", "show.toml", must=True)
    plant.token = plant.run("h/desk", "token", "add", "next chief", "-p", "*", "--supervisor", must=True).out.split()[0]
    plant.start()
    if not CONTROL:
        plant.apply_new(must=True)
    plant.must_be_live()
    plant.take("p/out2", "v/cam4")
    time.sleep(3)
    status, answer = plant.api("/v1/takes", {"changes": {"p/out1": ["v/cam3"]}}, leaver)
    expect("the withdrawn token gets 401", f"{status} {answer}", status == 401)
    finish()
