"""After a break of over `as_run_days` and an ordered start, exports are whole at first, and 503 from the first hourly expiry on.

Only two routers come back after the break, and one has a new disk, so the start needs an order. The third then joins on its own disk. No cut within `as_run_days` is
missing, and docs/as-run.md's cure, two old routers on their own disks, is in place. --control needs no order."""
import shutil
import signal
import time

from clock_rig import DAY, EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, show_text, wait_for

ROUTERS, OTHERS = routers("a"), routers("a", 4, 5, 6)
with TimedPlant(show_text(EDGE + ROUTERS + OTHERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"], "spares": []}], top={"catalogue": {"routers": OTHERS}})) as plant:
    plant.found(*EDGE, *ROUTERS, *OTHERS)
    plant.salvos(["p/o"], 10), time.sleep(3), plant.end(by=signal.SIGTERM)
    shutil.rmtree(plant.store("a/r2"))
    plant.set_clocks(passing=40 * DAY), plant.start(*EDGE, *OTHERS, *ROUTERS[:2])
    if not CONTROL:
        if not wait_for(lambda: any(alarm[1] == "start_needs_order" for alarm in plant.alarms()), 30):
            give_up("no order is needed")
        plant.must("start", "p")
    plant.start("a/r3"), plant.be_live(), time.sleep(2)
    acked = plant.salvos(["p/o"], 10)
    if not wait_for(lambda: plant.lacks(acked) == (set(), []), 15, 1):
        give_up(f"the log is not whole at first: {plant.lacks(acked)}")
    for hour in range(2):
        plant.suspend(HOUR + 1), time.sleep(3), plant.be_live(), time.sleep(3)
    wait_for(lambda: plant.call("/v1/as-run")[0] == 200, 10, 1)
    status, answer = plant.call("/v1/as-run")
    expect("200, as two hours before", (status, answer.get("error")), status == 200)
    finish()
