"""A booking airs a frame after the one that its answer named, once `fps` has been changed and put back.

The rate goes from 50 to 59.94 and back. --control goes by way of 100, which has every frame of 50."""
import time

from clock_rig import EDGE
from record_rig import (Air, CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, show_text,
                        wait_for)

ROUTERS = routers("a")
def text(fps="50"): return show_text(EDGE + ROUTERS, [production("p", ROUTERS, delay_ms=400)], fps=fps)


with Plant(text()) as plant, Air() as air:
    plant.found(*EDGE, *ROUTERS)
    frame = plant.cut("p/out0", "v/cam1", frame=frame_now() + 1500)
    for fps in ("100" if CONTROL else "60000/1001", "50"):
        plant.apply(text(fps), "--restart"), time.sleep(4), wait_for(plant.is_live, 15), time.sleep(1)
    if frame_now() > frame - 100:
        give_up("the restarts took too long")
    wait_for(lambda: frame_now() > frame + 200, 40)
    logged = [cut["frame"] for cut in plant.call("/v1/as-run")[1]["cuts"] if cut["operator"]]
    expect(f"the cut on frame {frame}", f"{logged}; on air: {[each for each in air.aired[0] if abs(each[0] - frame) < 2]}", logged == [frame])
    finish()
