"""A hub's only replica stops for 0.4 s. The venue is 80 ms away. 0.11 s after it wakes, the other replica stops. Six times.

A router counts as failed for only 0.1 s after it recovers (F5), so these are single faults, and cost no frame.
With --control the second stop comes 0.4 s after the waking.
"""
import signal
import time

from media_rig import CONTROL, INPUTS, JPEG, Monitors, Relay, Show, Source, Sources, conclude, give_up, hub, nodes_of, tai, venue

picture, monitors = Source("picture", "picture", 1, INPUTS, ["v"]), Monitors()
KEYS = {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1},
        "link": [{"between": ["v", name], "delay_ms": 80} for name in "hg"],
        "venue": [venue("v", [{"name": "a", "rtp": picture.rtp, "format": JPEG}], relayed=True)],
        "hub": [hub("h", routers=2, relayed=True), hub("g", routers=1, receivers=0, desk=False, relayed=True)],
        "production": [{"name": "p", "window_ms": 40, "routers": ["h/r1", "g/r1", "h/r2"], "output": [
            {"name": "o", "replicas": ["h/r1", "g/r1"], "format": JPEG, "rtp": {"to": monitors.to("picture")}}]}]}

with Relay(nodes_of(KEYS), 2) as relay, Sources([picture]) as sources, monitors, Show(KEYS) as show:
    relay.set([("v", "", None, 0.08, 0), ("", "v", None, 0.08, 0)])
    show.bring_up()
    monitors.wait_on_air("picture")
    time.sleep(3)
    costs = []
    for _ in range(6):
        start = tai()
        for name, stopped, then in (("h/r1", 0.4, 0.4 if CONTROL else 0.11), ("g/r1", 1, 2)):
            show.send(signal.SIGSTOP, name)
            time.sleep(stopped)
            show.send(signal.SIGCONT, name)
            time.sleep(then)
        if not any(when >= start for when, _ in sources.stalls()):
            costs.append(sum(each.repeat for each in monitors.pictures("picture", start)))
    if len(costs) < 4:
        give_up("the machine is too busy")
    conclude(2 * sum(map(bool, costs)) <= len(costs), f"repeats at each: {costs}")
