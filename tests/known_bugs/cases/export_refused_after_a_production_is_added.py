"""h/r3 is down, and production p is on air on the other two. A reload adds production q on the same routers.

One dead router does not fail an export. With --control the reload adds nothing.
"""
import signal
import time

from operator_rig import CONTROL, HUB, Plant, hub, place, say, text_of
from rig import expect, finish


def text(*names):
    return text_of([{"name": "v", **place(0), "cameras": 4}], [hub()], [{"name": name, "outputs": 1} for name in names])


with Plant(text("p")) as show:
    show.start("v", *HUB)
    show.wait_live()
    show.take("p/out1", "v/cam2")
    time.sleep(6)
    show.stop("h/r3", how=signal.SIGKILL)
    show.write(text("p") if CONTROL else text("p", "q"))
    show.reload()
    time.sleep(10)
    show.take("p/out1", "v/cam3")
    time.sleep(1)
    say(show.kinds(), {name: output["live"] for name, output in show.outputs().items()})
    for query in ("", "?output=p/out1", "?production=p"):
        answer = show.api("/v1/as-run" + query)
        expect(f"/v1/as-run{query} is answered", answer.get("error") or f"{len(answer['cuts'])} rows", "error" not in answer)
finish()
