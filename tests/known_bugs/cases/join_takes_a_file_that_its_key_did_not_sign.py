"""`framelock join` checks no signature, so a node runs a file that the key in its bundle did not sign.

A second key is drawn beside a router's bundle, which is all that `secrets --new-key` needs. The routers, the receiver and
the desk get bundles for it, and it signs a file that adds a camera. The running gateway, whose bundle names the
engineers' key, rightly refuses that file. A new machine that joins with the very same bundle takes it, and runs it.
With --control the engineers' key signs the file, and the new machine must take it.
"""
import time

from upkeep_rig import CONTROL, Plant, expect, finish, show_text, wait_for


def version_at_the_venue():
    status, answer = plant.api("/v1/status?metric=show_version")
    return next((node["version"] for node in answer["nodes"] if node["name"] == "v"), None) if status == 200 else None


with Plant() as plant:
    plant.found(show_text())
    signer = "eng"
    if not CONTROL:
        signer = "other"
        plant.write(signer, "show.toml", plant.read("eng"))
        plant.copy(plant.path("h/r1", "secrets/h/r1.bundle"), plant.path(signer, "secrets/h/r1.bundle"))
        plant.run(signer, "secrets", "show.toml", "--new-key", must=True)
        hub = [node for node in plant.roles if node != "v"]
        plant.hand_out(*hub, source=signer)
        plant.reload(*hub)
    plant.edit(signer, "cameras = 4", "cameras = 5")
    plant.run(signer, "apply", "show.toml", must=True)
    time.sleep(2)
    print("the running gateway has version", version_at_the_venue())

    plant.lose("v")
    joined = plant.join("v", must=CONTROL)
    print(joined.text)
    version = None
    if joined.status == 0:
        plant.start("v")
        time.sleep(3)
        version = wait_for(version_at_the_venue, 12)
    if CONTROL:
        expect("the new machine runs version 2", version, version == 2)
    else:
        expect("the new machine does not run version 2, which another key signed", f"it runs {version}", version != 2)
    finish()
