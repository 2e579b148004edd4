"""With a broken copy of the file, which the manual allows, a reload takes a new bundle and says that nothing changed.

With --control the copy is whole.
"""
from upkeep_rig import CONTROL, Plant, expect, finish, show_text, wait_for

with Plant() as plant:
    plant.found(show_text())
    if not CONTROL:
        plant.write("v", "show.toml", show_text(more="[[production"))
    plant.run("eng", "secrets", "show.toml", "--replace", "1", must=True)
    plant.hand_out()
    done = plant.reload()["v"]
    is_taken = wait_for(lambda: ("replacing_secret", "v") in [alarm[:2] for alarm in plant.alarms()], 5)
    expect("the answer says what happened", f"{done.text!r}, and the step is taken: {is_taken}", is_taken != ("as it was" in done.text))
    finish()
