"""A copy of the engineers' folder that was made as the manual says can never start another show.

docs/deploying.md has the folder backed up, and handed to other engineers, before the show is founded. Such a copy can apply
changes. But its `apply --new` tries to found the running show again, and says "the show is now at version 2", every time.
With --control the folder is copied after the founding.
"""
from upkeep_rig import CONTROL, Plant, expect, finish, show_text


def copy_folder():
    plant.copy(plant.path("eng", "secrets"), plant.path("second", "secrets"))
    plant.write("second", "show.toml", plant.read("eng"))


with Plant() as plant:
    plant.prepare(show_text())
    if not CONTROL:
        copy_folder()
    plant.start()
    plant.apply_new(must=True)
    plant.must_be_live()
    if CONTROL:
        copy_folder()
    plant.edit("second", "cameras = 4", "cameras = 5")
    plant.run("second", "apply", "show.toml", must=True)
    key = plant.read("second", "secrets/show.key")
    for _ in range(2):
        if (done := plant.run("second", "apply", "--new", "--yes", "show.toml")).status == 0:
            break
    expect("the folder becomes another show's", done.text, done.status == 0 and plant.read("second", "secrets/show.key") != key)
    finish()
