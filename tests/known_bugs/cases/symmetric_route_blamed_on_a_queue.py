"""A venue's paths are symmetric and have no queue, but take 40 ms where the file says 20. Its host clock is 20 ms out. A true host
behind a queue gives the same probes, so the gateway must have the show's time, or say how far out it may be.
With --control the host clock is 30 ms out, which is worse.
"""
import os
import time

from links_rig import CONTROL, Show, give_up, verdict, wait_for

NODES = {"v": "venue", "h/r1": "router", "h/r2": "router", "h/r3": "router", "h/receiver": "receiver", "h/desk": "desk"}
OUT = 0.030 if CONTROL else 0.020
with Show(NODES, delays_ms=[40, 40]) as show:
    show.prepare(f'name = "t"\n[video]\nmbps = 1\n[network]\npaths = 2\ndelay_ms = 20\n'
                 f'[[venue]]\nname = "v"\ncameras = 2\n{show.keys("v")}{show.hub("h")}'
                 '[[production]]\nname = "p"\noutputs = 1\nwindow_ms = 60\n')
    show.set_host_clock("v", OUT)
    show.start()
    if not wait_for(lambda: show.metrics("v").get("clock_locked"), 20):
        give_up("the gateway did not lock")
    for _ in range(int(os.environ.get("LOOKS", 3))):
        time.sleep(10)
        metrics = show.metrics("v")
        wrong = OUT - metrics["clock_host_offset_seconds"]  # The routers' hosts have the true time.
        print(f"out by {wrong * 1000:.1f} ms, and claims {metrics['clock_error_seconds'] * 1000:.2f} ms; alarms {show.alarms('v')}")
    is_told = abs(wrong) < metrics["clock_error_seconds"] + 0.005 and "clock_in_doubt" in str(show.alarms("v"))
    verdict(abs(wrong) < 0.005 or is_told, "the gateway has the show's time, or tells of its doubt", f"it is {wrong * 1000:.1f} ms out")
