"""After "Start another show", the new show's as-run log answers 503, for a production of the last show.

The first show has the production p. The next is begun as docs/deploying.md says, by `apply --new` and `reset`, and its production
is called final. Nothing has failed. Every search of the whole log gets 503 and names p, and `framelock as-run` exits with 2.
The desk keeps its note of the last show's log, which `reset` does not touch.
With --control the production keeps its name.
"""
import time

from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, show_text, wait_for

NAME = "p" if CONTROL else "final"

with Plant() as plant:
    plant.found(show_text())
    plant.take("p/out1", "v/cam3")
    time.sleep(6)
    plant.stop()

    plant.edit("eng", 'name = "p"', f'name = "{NAME}"')
    plant.run("eng", "apply", "--new", "--yes", "show.toml", must=True)
    plant.hand_out()
    for machine in [*ROUTERS, "h/desk"]:
        plant.run(machine, "reset", "show.toml", must=machine in ROUTERS)
    plant.token = plant.run("h/desk", "token", "add", "next chief", "-p", "*", "--supervisor", must=True).out.split()[0]
    plant.start()
    plant.apply_new(must=True)
    plant.must_be_live()
    plant.take(f"{NAME}/out1", "v/cam3")
    time.sleep(4)
    wait_for(lambda: plant.cuts()[0] == 200, 15)
    status, cuts = plant.cuts()
    expect("the log is whole, with its one cut", f"{status} {cuts}", status == 200 and len(cuts) == 1)
    export = plant.run("eng", "as-run")
    expect("`framelock as-run` exits with 0", export.status, export.status == 0)
    finish()
