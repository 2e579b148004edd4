"""A day of the log that a wrong clock deleted is left out of exports that call themselves whole, and is never copied back.

Cuts are made on right clocks. Two of the three routers then run for an hour on clocks a year ahead, and delete that day, as the manual allows. The clocks
are put right. The third router, which was off, still has the day, and runs beside them until `as_run_copying` is 0. Then it is stopped.
It passes if an export has the cuts or says that some are missing. --control has the clocks two hours ahead."""
import os
import time

from clock_rig import DAY, EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, say, show_text, wait_for

ROUTERS = routers("a")
with TimedPlant(show_text(EDGE + ROUTERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"], "carry": "all"}])) as plant:
    plant.found(*EDGE, *ROUTERS)
    acked = plant.salvos(["p/o"], 30)
    time.sleep(4)
    if len(acked) != 30 or plant.lacks(acked) != (set(), []):
        give_up(f"{len(acked)} cuts were acknowledged, and the log lacks {plant.lacks(acked)}")
    plant.reboot(ahead=2 * HOUR if CONTROL else 365 * DAY, names=EDGE + ROUTERS[:2]), plant.be_live(), time.sleep(2)
    plant.suspend(HOUR + 1), time.sleep(3), plant.be_live(), time.sleep(2)
    plant.reboot(ahead=0, names=EDGE + ROUTERS), plant.order("p"), time.sleep(8)
    if not wait_for(lambda: [value for *_, value in plant.metric("as_run_copying")] == [0, 0, 0], 30):
        give_up("the routers are still copying")
    say({router: sorted(name for name in os.listdir(plant.store(router) + "/as-run") if name.endswith(".db")) for router in ROUTERS})
    plant.end("a/r3"), time.sleep(3)
    lost, missing = plant.lacks(acked)
    expect("all 30 acknowledged cuts, or a doubt", f"{len(lost)} are left out, missing is {missing}, status {plant.call('/v1/as-run')[0]}", not lost or missing)
    finish()
