"""The catalogue has been ordered to start once before. Then a hub dies, and `apply --force` orders the catalogue again and moves
the production. The old hub returns with all three disks, and its log is copied. docs/as-run.md says that two old routers on their
own disks make the answer whole. It stays 503, and `framelock as-run` exits 2, though no cut is missing.

It passes if the log is whole within 45 s. --control: no earlier order."""
import time

from seats_rig import CONTROL, Plant, expect, finish, production, routers, show_text, wait_for

EDGE, A, B = ["v", "b/receiver", "b/desk"], routers("a"), routers("b")


def text(seats):
    return show_text(EDGE + A + B, [production("p", seats, hub="b", deliver=["b"])], top={"catalogue": {"routers": seats}})


with Plant(text(A), "b/desk") as plant:
    plant.found(*EDGE, *A, *B)
    acked = {plant.cut("p/out0", "v/cam1")}
    if not CONTROL:
        plant.must("apply", "show.toml", "--force", "--start-catalogue")
    time.sleep(4)
    plant.end(*A)
    time.sleep(3)
    plant.apply(text(B), "--force")
    acked.add(plant.cut("p/out0", "v/cam3"))
    plant.start(*A)
    is_whole = wait_for(lambda: plant.call("/v1/as-run")[0] == 200, 45, 1)
    lacking = acked - {row["frame"] for row in plant.call("/v1/as-run?partial=1")[1].get("cuts", [])}
    expect("a whole log, with all six routers running on their own disks",
           f"{plant.call('/v1/as-run?limit=9')[1].get('error', 'whole')}; {len(lacking)} cuts are really lacking", is_whole)
    finish()
