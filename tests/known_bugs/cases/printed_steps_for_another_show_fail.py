"""The steps that `apply --new` prints for another show do not work in their order, and `reset` misleads.

It says: hand out the bundles, run `framelock reset` at each router, restart every node, and run `apply --new` again.
Each router still runs the old show at the second step, so `reset` skips its store, prints "No store here is another
show's." and exits with 0. After the restart the routers do nothing, and `apply --new` says "Unknown".
With --control the nodes are stopped before `reset`.
"""
from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, show_text, wait_for

with Plant() as plant:
    plant.found(show_text())
    plant.take("p/out1", "v/cam4")
    steps = plant.run("eng", "apply", "--new", "--yes", "show.toml", must=True).text
    print(steps)
    plant.hand_out()
    if CONTROL or "stop" in steps.lower().split("framelock reset")[0]:
        plant.stop()
    resets = [plant.run(router, "reset", "show.toml") for router in ROUTERS]
    print("reset:", resets[0].status, resets[0].text)
    plant.stop()
    if any(done.status for done in resets):  # A clear refusal is right, and is obeyed.
        for router in ROUTERS:
            plant.run(router, "reset", "show.toml", must=True)
    plant.start()
    founded = plant.apply_new()
    expect("the new show is founded, and is live", founded.text, founded.status == 0 and wait_for(plant.is_live, 20))
    finish()
