"""Three hubs, with the default five timekeepers. Hub c has one of them, and a production of its own. After a power cut hub c is back
8 s before the others, and the host clock of c/r1 alone is an hour ahead. The changelog says that one host's clock no longer moves
the show by booting first after a power cut. Hub a has a booking for ten minutes later, which must still be waiting.

With --control hub c boots with the others. With --behind the clock is an hour behind.
"""
import signal
import sys
import time

from links_rig import CONTROL, Show, give_up, site_of, verdict

NODES = {"v": "venue", "a/r1": "router", "a/r2": "router", "a/r3": "router", "a/receiver": "receiver", "a/desk": "desk",
         "b/r1": "router", "b/r2": "router", "c/r1": "router", "c/r2": "router", "c/r3": "router", "c/receiver": "receiver"}
HUB_C = [node for node in NODES if site_of(node) == "c"]
with Show(NODES) as show:
    show.prepare(f'name = "t"\n[video]\nmbps = 1\n[network]\npaths = 2\ndelay_ms = 1\n'
                 f'[[venue]]\nname = "v"\ncameras = 2\n{show.keys("v")}{show.hub("a")}{show.hub("b")}{show.hub("c")}'
                 + "".join(f'[[production]]\nname = "{name}"\nhub = "{hub}"\noutputs = 1\nwindow_ms = 60\nsurvive = "router"\n'
                           for name, hub in ("pa", "qc")))
    show.set_host_clock("c/r1", 0)
    show.start()
    show.wait_on_air("a/receiver", 30)
    at = int((time.time() + 37 + 600) * 50)
    booked = show.api("a/desk", "/v1/takes", {"changes": {"p/out1": ["v/cam2"]}, "frame": at})
    if booked.get("result") != "ack":
        give_up(f"the booking: {booked}")
    time.sleep(1)
    show.signal(signal.SIGKILL)
    for node in NODES:
        show.stop(node, signal.SIGKILL)
    show.set_host_clock("c/r1", -3600 if "--behind" in sys.argv else 3600)
    if not CONTROL:
        show.start(*HUB_C)
        time.sleep(8)
    show.start(*(node for node in NODES if CONTROL or node not in HUB_C))
    time.sleep(12)
    moved = -show.metrics("a/receiver")["clock_host_offset_seconds"]
    output = show.api("a/desk", "/v1/outputs")["outputs"][0]
    print(output, show.watch("a/receiver", 1), show.alarms("a/r1"))
    verdict(abs(moved) < 0.04, "show time is that of four hosts in five", f"it is {moved:.3f} s ahead of them")
