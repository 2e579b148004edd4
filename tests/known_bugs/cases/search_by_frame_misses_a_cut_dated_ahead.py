"""After an order under `schedule_ahead`, `from` and `to` do not go by the frames that the rows show.

A search for an acknowledged cut's own frame finds nothing, and says that it is whole. One for other frames gives that cut. --control has right clocks."""
import time

from clock_rig import EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, show_text

ROUTERS = routers("a")
with TimedPlant(show_text(EDGE + ROUTERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"], "carry": "all"}])) as plant:
    plant.set_clocks(0 if CONTROL else 2 * HOUR)
    plant.found(*EDGE, *ROUTERS)
    frame = plant.cut("p/o", "v/cam1")
    time.sleep(3), plant.reboot(ahead=0), plant.order(*[] if CONTROL else ["p"]), time.sleep(5)
    def frames(search): return [cut["frame"] for cut in plant.export(search)[0] if cut["operator"]]
    if frames("") != [frame]:
        give_up(f"the log has {frames('')}")
    expect(f"from={frame}&to={frame} gives that cut", found := frames(f"&from={frame}&to={frame}"), found == [frame])
    expect(f"to={frame - 1} gives none", found := frames(f"&to={frame - 1}"), not found)
    finish()
