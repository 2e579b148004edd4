"""Each machine has a bundle as 4.0.0 wrote it, in which a desk has the routers' secret. A node that needs a new one says
how to get it, as does `join`. After that step the show runs, with the routers on their old bundles.
"""
import re

from upkeep_rig import ROUTERS, Plant, expect, finish, show_text, slot, wait_for

STEP = "run `framelock secrets SHOW`"
with Plant() as plant:
    plant.prepare(show_text())
    others = [node for node in plant.roles if node not in ROUTERS]
    root = re.search(r"^key = .*\nsecret = .*", plant.read("eng", "secrets/h/r1.bundle"), re.M)[0]
    for node in plant.roles:
        text = re.sub(r"share = .*\n", "", plant.read("eng", f"secrets/{node}.bundle")).replace("version = 5", "version = 4")
        plant.write("eng", f"secrets/{node}.bundle", re.sub(r"(?m)^key = .*\nsecret = .*", root, text) if node == "h/desk" else text)
    plant.hand_out()
    plant.start()
    for node in others:
        status = wait_for(plant.processes[node].poll, 5)
        expect(f"{node} names the step", plant.log(node), status == 2 and STEP in plant.log(node))
        said = plant.run(node, "join", slot(1), f"secrets/{node}.bundle").text
        expect("so does `join`", said, STEP in said)
    plant.stop(*others)
    print(plant.run("eng", "secrets", "show.toml", must=True).text)
    plant.hand_out(*others)
    plant.start(*others)
    plant.apply_new(must=True)
    plant.must_be_live()
    plant.take("p/out1", "v/cam2")
    holders = [node for node in others if root.split()[-1] in plant.read(node, f"secrets/{node}.bundle")]
    expect("only routers have the root secret", holders, not holders)
    finish()
