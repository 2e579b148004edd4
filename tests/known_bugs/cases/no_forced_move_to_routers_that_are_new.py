"""Two of a show's three routers are gone for good. As docs/recovery.md says, the engineer names others in the file, gives those
machines their bundles and the file, starts them, and applies it with `--force --start-catalogue`. The answer is "Unknown", each
time, and the production stays off air. The desk can call only the routers of the version that it has.

It passes if the production is back, or if `apply` refuses and says why. --control: the other two were in the file from the start."""
import time

from seats_rig import CONTROL, Plant, expect, finish, production, routers, say, show_text

EDGE, OLD, NEW = ["v", "a/receiver", "a/desk"], routers("a", 1, 2, 3), routers("a", 3, 4, 5)
BOTH = OLD + NEW[1:]


def text(nodes, seats):
    return show_text(EDGE + nodes, [production("p", seats, spares=[])], top={"catalogue": {"routers": seats, "spares": []}})


with Plant(text(BOTH if CONTROL else OLD, OLD)) as plant:
    plant.found(*EDGE, *OLD)
    plant.cut("p/out0", "v/cam1")
    plant.end(*OLD[:2])
    plant.write(text(BOTH, NEW))
    plant.start(*NEW[1:])
    time.sleep(6)
    for _ in range(2):
        status, said = plant.run("apply", "show.toml", "--force", "--start-catalogue")
        say(status, said.splitlines()[-1])
        if not status or "Refused" in said:
            break
    if not plant.is_live():
        say(plant.run("start", "p"))
    expect("the production is live, or a refusal says why not", (plant.is_live(), said.splitlines()[-1]), plant.is_live() or "Refused" in said)
    finish()
