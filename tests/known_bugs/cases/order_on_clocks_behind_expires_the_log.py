"""An order on clocks that are behind files the whole log under that date, and it is deleted an hour after they are put right.

Cuts are made on three days, on right clocks. After a power cut the hosts boot a year behind, as with no clock battery. The routers raise
`schedule_ahead`, and the order that it asks for is given. The clocks are put right, and an hour passes. It passes if the log still has
the cuts. --control has the clocks two hours behind."""
import os
import time

from clock_rig import DAY, EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, say, show_text

ROUTERS = routers("a")
def days(): return sorted(name for name in os.listdir(plant.store("a/r1") + "/as-run") if name.endswith(".db"))


with TimedPlant(show_text(EDGE + ROUTERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"], "carry": "all"}])) as plant:
    plant.found(*EDGE, *ROUTERS)
    acked = set()
    for day in range(3):
        if day:
            plant.reboot(off=DAY), plant.be_live(), time.sleep(1)
        acked |= plant.salvos(["p/o"], 10)
        time.sleep(3)
    if len(acked) != 30 or plant.lacks(acked) != (set(), []):
        give_up(f"{len(acked)} cuts were acknowledged, and the log lacks {plant.lacks(acked)}")
    plant.reboot(ahead=-2 * HOUR if CONTROL else -365 * DAY), plant.order("p"), time.sleep(5)
    plant.reboot(ahead=0), plant.be_live(), time.sleep(4)
    say("with the clocks right again,", len(plant.lacks(acked)[0]), "cuts are left out;", days())
    plant.suspend(HOUR + 1), time.sleep(3), plant.be_live(), time.sleep(3)
    lost, missing = plant.lacks(acked)
    expect("all 30 acknowledged cuts, an hour later", f"{len(lost)} are gone, and missing is {missing}; {days()}", not lost)
    finish()
