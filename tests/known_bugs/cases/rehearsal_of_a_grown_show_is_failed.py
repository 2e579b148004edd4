"""`rehearse judge` fails a faultless rehearsal of a show that has grown, since it takes other routers for the replicas.

The hub has six routers. p runs on r1 to r3, and stays there when a production is added above it. The rehearsal is then run and
judged on the file in force, as docs/rehearsing.md says. The judge says that p's pictures "never came" from r4 to r6, and that
"the show has no way" for those that did. Only those words are counted here, so a stall of the host does not matter.
With --control the production is added below p.
"""
import time

from upkeep_rig import CONTROL, Plant, ROLES, expect, finish, show_text

with Plant({**ROLES, "h/r4": "router", "h/r5": "router", "h/r6": "router"}) as plant:
    plant.is_recorded = True
    plant.found(show_text(routers=6).replace("window_ms = 40\n", ""))
    added = '[[production]]\nname = "news"\noutputs = 1\n'
    plant.write("eng", "show.toml", plant.read("eng") + added) if CONTROL else plant.edit("eng", "[[production]]", added + "[[production]]")
    plant.run("eng", "apply", "show.toml", must=True)
    plant.must_be_live()
    plant.write("eng", "show.toml", plant.run("eng", "show", must=True).out)
    plant.write("eng", "rehearsal.toml", "duration_s = 6\n[operators]\ncount = 4\nper_minute = 120\n")
    time.sleep(3)
    plant.run("eng", "rehearse", "play", "rehearsal.toml", "--show", "show.toml", "--out", "result", must=True)
    time.sleep(1.5)
    plant.stop(*[node for node in plant.roles if node != "h/desk"])
    for node, role in plant.roles.items():
        if role in ("router", "receiver"):
            name = node.replace("/", "-") + ".record"
            plant.copy(plant.path(node, name), plant.path("eng", "gathered", name))
    judged = plant.run("eng", "rehearse", "judge", "rehearsal.toml", "--show", "show.toml", "--out", "result", "--records", "gathered")
    print(*judged.text.splitlines()[-1:], *[line for line in judged.text.splitlines() if line.startswith("Viewers")], sep="\n")
    wrong = [line.strip() for line in judged.text.splitlines() if "the show has no way for" in line]
    expect("the judge knows which routers made each output", wrong[:2], not wrong)
    finish()
