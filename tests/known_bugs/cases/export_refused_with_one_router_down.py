"""Cuts are made, and lie in all three logs for 8 s. Every node is stopped in order. At the next start h/r3's machine stays off.
Two sound routers answer, and each has every cut. A search that ends 4 s before the stop is asked for, and the whole log.

It breaks as-run.md ("one dead router costs a second, and no more"). With --control h/r3 starts too, and is killed 8 s later.
"""
import signal
import time

from operator_rig import CONTROL, HUB, Plant, hub, place, text_of
from rig import expect, finish

with Plant(text_of([{"name": "v", **place(0), "cameras": 4}], [hub()], [{"name": "p", "outputs": 1}])) as show:
    show.start("v", *HUB)
    show.wait_live()
    for camera in (2, 3, 4):
        show.take("p/out1", f"v/cam{camera}")
    time.sleep(4)
    until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(4)
    show.stop()
    show.start("v", *(name for name in HUB if CONTROL or name != "h/r3"))
    time.sleep(8)
    CONTROL and show.stop("h/r3", how=signal.SIGKILL)
    time.sleep(12)
    for query in (f"?until={until}", "?until=2026-12-01T00:00:00Z"):
        answer = show.api("/v1/as-run" + query)
        expect(f"{query} is answered", answer.get("error") or f"{len(answer['cuts'])} rows", "error" not in answer)
    status, rows = show.log("--until", until)
    expect("framelock as-run --until exits with 0", status, status == 0)
finish()
