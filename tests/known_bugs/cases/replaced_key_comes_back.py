"""After `secrets --new-key`, bundles from an older copy of the engineers' folder put the replaced key back at every node.

With --control that copy is made after the new key.
"""
from upkeep_rig import CONTROL, Plant, expect, finish, show_text

with Plant() as plant:
    plant.found(show_text())
    for copy in "thief", "second":
        plant.copy(plant.path("eng") + "/.", plant.path(copy) + "/.")
    plant.run("eng", "secrets", "show.toml", "--new-key", must=True)
    plant.hand_out()
    plant.reload()
    if CONTROL:
        plant.copy(plant.path("eng") + "/.", plant.path("second") + "/.")
    plant.run("second", "secrets", "show.toml", "--replace", "1", must=True)
    plant.hand_out(source="second")
    said = plant.reload()
    expect("each node refuses the old key", {done.text for done in said.values()},
           all(bool(done.status) != CONTROL for done in said.values()))
    plant.edit("thief", "cameras = 4", "cameras = 5")
    done = plant.run("thief", "apply", "show.toml")
    expect("the old key signs nothing", done.text, "not signed with this show's key" in done.text)
    finish()
