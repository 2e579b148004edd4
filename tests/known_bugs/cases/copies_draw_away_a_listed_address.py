"""Copied packets cost no frame. Only a node that gives just `bind` can have a path drawn away.

Every node here has an `address`. Copies of the routers' control packets reach the gateway from a stranger's address,
ahead of the originals, which all arrive too. They begin before the gateway starts. With --control they begin after.
"""
import time

from links_rig import CONTROL, Show, verdict

NODES = {"v": "venue", "h/r1": "router", "h/r2": "router", "h/r3": "router", "h/receiver": "receiver"}
COPIES = dict(src=["h"], dst=["v"], media=False, race=1)
with Show(NODES, delays_ms=[20, 25]) as show:
    show.prepare(f'name = "t"\n[video]\nmbps = 1\n[network]\npaths = 2\ndelay_ms = [20, 25]\n'
                 f'[[venue]]\nname = "v"\ncameras = 1\n{show.keys("v")}{show.hub("h")}'
                 '[[production]]\nname = "p"\noutputs = 1\nwindow_ms = 40\n')
    show.start()
    show.wait_on_air("h/receiver")
    show.stop("v")
    if not CONTROL:
        show.rules(COPIES)
    show.start("v")
    time.sleep(5)
    show.rules(COPIES)
    time.sleep(10)
    frames = show.watch("h/receiver", 10)
    verdict(frames.get("picture", 0) >= 480, "a picture in every period, 15 s after the gateway's start",
            f"{frames}; alarms at the gateway: {show.alarms('v')}")
