"""as-run.md: a row is `superseded` if a forced move had already replaced its routers, "so it aired at most at their own receivers".

A cut airs in hub b. Then that hub dies, the production is forced to hub a, and b returns. Later the hosts boot two hours behind, and
the order that `schedule_ahead` asks for is given. The cut is now marked `superseded`. --control boots on right clocks."""
import time

from clock_rig import EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, routers, show_text

A, B = routers("a"), routers("b")


def text(seats):
    made = {"name": "p", "routers": seats, "outputs": ["o"], "deliver": ["a"], "delay_ms": 200, "window_ms": 60}
    return show_text(EDGE + A + B, [made], top={"catalogue": {"routers": A}})


with TimedPlant(text(B)) as plant:
    plant.found(*EDGE, *A, *B)
    plant.cut("p/o", "v/cam1"), time.sleep(2)
    plant.end(*B), time.sleep(3)
    plant.apply(text(A), "--force"), plant.be_live(), plant.start(*B), time.sleep(6)
    plant.reboot(ahead=0 if CONTROL else -2 * HOUR), plant.order(*[] if CONTROL else ["p"]), time.sleep(6)
    marks = [cut.get("superseded", False) for cut in plant.export()[0] if cut["operator"]]
    expect("one cut, which is not superseded", marks, marks == [False])
finish()
