"""A show is cut once a day, and switched off each night. One morning its hosts boot a year behind, and the order that `schedule_ahead`
asks for is given. The clocks are put right. Cuts made just before a stop are now listed twice. Those from before the last 16 starts
are listed after all the later ones. --control has right clocks."""
import time

from clock_rig import DAY, EDGE, TimedPlant
from record_rig import CONTROL, expect, finish, routers, show_text

ROUTERS = routers("a")
with TimedPlant(show_text(EDGE + ROUTERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"], "carry": "all"}])) as plant:
    plant.found(*EDGE, *ROUTERS)
    acked = []
    for day in range(17):
        if day:
            plant.reboot(off=DAY), plant.be_live()
        acked.append(plant.cut("p/o", f"v/cam{day % 2}")), time.sleep(0.6)
    plant.reboot(ahead=0 if CONTROL else -365 * DAY), plant.order(*[] if CONTROL else ["p"]), time.sleep(4)
    plant.reboot(ahead=0), plant.be_live(), time.sleep(4)
    days = [acked.index(cut["frame"]) for cut in plant.export()[0] if cut["operator"]]
    expect("each day's cut once", days, sorted(days) == list(range(17)))
    expect("in order", days, days == sorted(days))
finish()
