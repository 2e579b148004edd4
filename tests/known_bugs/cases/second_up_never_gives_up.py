"""deploying.md: a node waits up to 10 s for its ports. `up` is run a second time by mistake, on a show that has had an apply. It never ends, and it
puts the show back on air when the first is stopped. With --control the show has had no apply."""
import os
import subprocess

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text, wait_for

with Plant() as plant:
    def up(name):
        with open(os.path.join(plant.root, name + ".log"), "a") as log:
            plant.processes[name] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV, stdout=log, stderr=log)
        return plant.processes[name]

    plant.prepare(show_text())
    up("first")
    plant.must_be_live()
    if not CONTROL:
        plant.edit("eng", "cameras = 4", "cameras = 5")
        plant.run("eng", "apply", "show.toml", must=True)
    status = wait_for(up("second").poll, 25)
    expect("the second ends with status 2", f"status {status}, after {plant.log('second').count('starting it again')} restarts", status == 2)
    plant.stop("first")
    is_live = wait_for(plant.is_live, 8)
    expect("the show stays stopped", "it is live" if is_live else "it does", not is_live)
    finish()
