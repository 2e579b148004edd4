"""A snapshot is made of r1's disk. r3 dies, and r1 and r2 acknowledge five cuts. Those two die, r3 returns, and the
production is forced to r3, r4 and r5. The log rightly says that cuts may be missing. r1 then returns on its snapshot, and the
log passes for whole without the five cuts, though r2's disk still has them.

It passes if the log has the cuts, or still says that cuts may be missing. --control: r1 returns on its own disk."""
import time

from known_rig import Air, CONTROL, Plant, expect, finish, give_up, own_namespaces, production, routers, say, show_text

own_namespaces()
EDGE, ALL = ["v", "a/receiver", "a/desk"], routers("a", 1, 2, 3, 4, 5)
R1, R2, R3, R4, R5 = ALL


def text(seats):
    return show_text(EDGE + ALL, [production("p", seats, spares=[])], top={"catalogue": {"routers": [R3, R4, R5], "spares": []}})


with Plant(text([R1, R2, R3])) as plant, Air() as air:
    plant.give_disks(R1)
    plant.found(*EDGE, *ALL)
    plant.settle([R1, R2, R3])
    plant.cut("p/out0", "v/cam1")
    time.sleep(3)
    plant.snapshot(R1)
    plant.end(R3, R4, R5)
    time.sleep(1)
    cuts = [plant.cut("p/out0", f"v/cam{2 + n % 2}") for n in range(5)]
    time.sleep(3)
    plant.end("a/desk")
    plant.cut_power(R1, R2)
    plant.start(R3, R4, R5, "a/desk")
    time.sleep(8)
    say(plant.apply(text([R3, R4, R5]), "--force").splitlines()[-3:])
    time.sleep(4)
    say("after the order:", first := plant.as_run())
    if first[0] != 503:
        give_up("the log was not in doubt after the order")
    if not CONTROL:
        plant.put_back(R1)
    plant.start(R1)
    time.sleep(12)
    status, rows = plant.as_run()
    missing = status == 200 and sorted(set(cuts) - {row[0] for row in rows})
    expect("the log has the five cuts, or says that cuts may be missing", f"{status}, without {missing}: {rows}", status == 503 or missing == [])
    finish()
