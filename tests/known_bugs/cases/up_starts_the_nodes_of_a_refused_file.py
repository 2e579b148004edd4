"""Under `framelock up`, a reload is refused, and the file stays on disk. Then the power fails, and `up` is started again.
The refused file drops the venue that is on air. With --router it puts r4 in the place of r3.

The show is back on air, on either file. With --control the good file is put back before the power cut.
"""
import os
import signal
import sys
import time

from operator_rig import CONTROL, Plant, hub, place, say, text_of
from rig import expect, finish, give_up, wait_for

ROUTER = "--router" in sys.argv


def text(is_good):
    venues = [{"name": "v", **place(0), "cameras": 2}] + [{"name": "w", **place(1), "cameras": 2}] * (is_good or ROUTER)
    routers = [place(2), place(3), place(7, name="r4") if ROUTER and not is_good else place(4)]
    return text_of(venues, [{**hub(), "router": routers}], [{"name": "p", "outputs": 1}])


def air():
    output = show.outputs().get("p/out1", {})
    return output.get("live"), output.get("program"), output.get("air", {}).get("state")


with Plant(text(True)) as show:
    show.up()
    show.wait_live()
    show.take("p/out1", "w/cam1")
    time.sleep(1)
    show.write(text(False))
    show.must("secrets", "show.toml")
    show.reload()
    if not wait_for(lambda: "show_refused" in show.kinds(), 8):
        give_up("the file was not refused")
    if CONTROL:
        show.write(text(True))
    os.killpg(show.up_process.pid, signal.SIGKILL)  # The group that the rig made.
    show.up_process.wait()
    time.sleep(1)
    show.up()
    time.sleep(12)
    expect("on air", (got := air(), show.kinds()), got[0] and got[2] == "on_air")
    if got[2] != "on_air":
        show.write(text(True))
        show.reload()
        time.sleep(8)
        say("with the good file put back, and a reload:", air(), {words[:200] for kind, _, words in show.alarms() if kind == "show_refused"})
    show.stop()
finish()
