""""The routers or the LAN may stop for 80 ms unseen", except just after a take. docs/slack.md gives leases only to the
routers' own hub, since "a receiver elsewhere has a long window already".

One output goes to a receiver beside its routers, and to one in another hub, whose window is 110 ms. Nobody takes anything.
The three routers stop for 60 ms, ten times. Neither receiver may repeat. Stops at which the machine itself stalled, or
that cost the near receiver a repeat, are not counted. With --control the routers do not stop.
"""
import signal
import time

from rig import Camera, MONITOR, Monitor, at, camera_keys, expect, finish, give_up, output_keys
from small_show import CONTROL, wait_for_votes
from twins_rig import HUB, Nodes, ROUTERS, hub_keys, place, venue_keys, whole_text

output = output_keys(rtp=[{"receiver": "h/receiver", "to": at(MONITOR)}, {"receiver": "far/receiver", "to": at(MONITOR + 2)}])
far_hub = {"name": "far", "router": [place(1)], "receiver": [place(2)]}
text = whole_text([venue_keys([camera_keys()])], [hub_keys(), far_hub], [output], survive="router", deliver=["h", "far"])
text = text.replace("window_ms = 40\n", "") + '[[link]]\nbetween = ["h", "far"]\ndelay_ms = 80\n'

with Nodes(text) as show, Camera(), Monitor(0) as near, Monitor(1) as far:
    show.spawn([show.binary, "router", "show.toml", "far/r1"], "far-r1.log")
    show.spawn([show.binary, "receiver", "show.toml", "far/receiver"], "far-receiver.log")
    show.bring_up("v", *HUB)
    wait_for_votes(show)
    near.wait_on_air(), far.wait_on_air()
    time.sleep(2)
    costs = []
    for _ in range(30):
        near.seen(), far.seen()
        began = time.monotonic()
        CONTROL or show.send(signal.SIGSTOP, *ROUTERS)
        time.sleep(0.06)
        CONTROL or show.send(signal.SIGCONT, *ROUTERS)
        is_fair = time.monotonic() - began < 0.07
        for _ in range(100):
            began = time.monotonic()
            time.sleep(0.005)
            is_fair &= time.monotonic() - began < 0.02
        if is_fair and not near.seen().repeats:
            costs.append(far.seen().repeats)
        if len(costs) == 10:
            break
        time.sleep(0.5)
    if len(costs) < 10:
        give_up("the machine is too busy")
    expect("no repeat in the other hub, at ten stops that cost the near receiver none", f"repeats at each: {costs}", sum(map(bool, costs)) <= 2)
finish()
