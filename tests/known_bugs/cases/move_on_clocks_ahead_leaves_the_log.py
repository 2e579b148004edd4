"""A move on clocks that are a year ahead copies none of the log.

Cuts are made on right clocks. The show restarts on wrong ones, and the production moves. Once `seat` names only new routers, the old ones
are switched off. The clocks are put right. It passes if the log has the cuts, which are minutes old. --control has the clocks two hours ahead."""
import shutil
import time

from clock_rig import DAY, EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, say, show_text

OLD, NEW = routers("a", 1, 2, 3), routers("a", 4, 5, 6)
def text(seats): return show_text(EDGE + OLD + NEW, [{"name": "p", "routers": seats, "outputs": ["o"], "carry": "all"}], top={"catalogue": {"routers": NEW}})


with TimedPlant(text(OLD)) as plant:
    plant.found(*EDGE, *OLD, *NEW)
    acked = plant.salvos(["p/o"], 30)
    time.sleep(4)
    if len(acked) != 30 or plant.lacks(acked) != (set(), []):
        give_up(f"{len(acked)} cuts were acknowledged, and the log lacks {plant.lacks(acked)}")
    plant.reboot(ahead=2 * HOUR if CONTROL else 365 * DAY), plant.be_live(), time.sleep(2)
    plant.cut("p/o", "v/cam2"), time.sleep(4), plant.cut("p/o", "v/cam3")  # The schedule itself has its last rows until then.
    plant.apply(text(NEW)), plant.wait_until_off(OLD), time.sleep(3)
    say("as_run_copying:", [value for *_, value in plant.metric("as_run_copying")])
    plant.end(*OLD)
    for router in OLD:  # Their machines are put to other use. They stay timekeepers, so they run on.
        shutil.rmtree(plant.home(router))
    plant.reboot(ahead=0, names=EDGE + OLD + NEW), plant.order("p"), time.sleep(6)
    lost, missing = plant.lacks(acked)
    expect("all 30 acknowledged cuts", f"{len(lost)} are gone, and missing is {missing}", not lost)
    finish()
