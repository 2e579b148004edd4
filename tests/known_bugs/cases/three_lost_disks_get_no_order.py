"""All three routers get new, empty disks, while the desk and the venue run on. docs/recovery.md says that they raise
`start_needs_order`, and that `framelock start` in the engineers' folder starts the catalogue and the production. They raise
only `no_version`, which advises `apply --new`: that makes another show, and voids every bundle. `framelock start` exits 1, and
lists no obstacle.

It passes if `framelock start` brings the production back, or it or an alarm names --start-catalogue, which does.
--control: each machine keeps what it has beside its store."""
import shutil
import time

from seats_rig import CONTROL, Plant, expect, finish, production, routers, say, show_text

EDGE, SEATS = ["v", "a/receiver", "a/desk"], routers("a")

with Plant(show_text(EDGE + SEATS, [production("p", SEATS)])) as plant:
    plant.found(*EDGE, *SEATS)
    plant.cut("p/out0", "v/cam1")
    plant.end(*SEATS)
    for name in SEATS:
        shutil.rmtree(plant.store(name) if CONTROL else plant.home(name))
    plant.start(*SEATS)
    time.sleep(12)
    alarms = sorted({(kind, text) for node, kind, _, text in plant.alarms() if node in SEATS and kind != "show_differs"})
    say(*alarms)
    status, said = plant.run("start", "p")
    expect("`framelock start p` starts it, or something says what will", (status, said),
           status == 0 or "--start-catalogue" in said + str(alarms))
    finish()
