"""A production that was out of the show when the clocks were put right keeps its cuts dated ahead, unmarked and after all newer ones.

It is cut on clocks two hours ahead, removed, and added again once they are right. It passes if its output's last row names what that carries.
--control leaves it in the show throughout."""
import time

from clock_rig import EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, routers, show_text

ROUTERS = routers("a")
def text(names): return show_text(EDGE + ROUTERS, [{"name": name, "routers": ROUTERS, "outputs": ["o"], "carry": "all"} for name in names])


with TimedPlant(text("pq")) as plant:
    plant.set_clocks(2 * HOUR), plant.found(*EDGE, *ROUTERS)
    plant.cut("q/o", "v/cam1"), time.sleep(3)
    plant.apply(text(kept := "pq" if CONTROL else "p")), time.sleep(3)
    plant.reboot(ahead=0), plant.order(*kept), time.sleep(2)
    plant.apply(text("pq")), time.sleep(2), plant.be_live()
    plant.cut("q/o", "v/cam2"), time.sleep(4)
    cuts, missing = plant.export("&output=q/o")
    expect("a last row with v/cam2", ([(cut["timecode"], cut["cameras"], cut.get("dated_ahead")) for cut in cuts], missing), cuts[-1]["cameras"] == ["v/cam2"])
    finish()
