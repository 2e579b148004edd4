"""Twin receivers must never send different bytes under one sequence number.

Twin gateways begin to get different pictures under one SSRC, as when the second's feed is switched to another encoder. Each
replica is nearer to one gateway, and each twin receiver is cut off from one replica.

With --settings the network is well, and a file that changes the output's `stamp` is reloaded at the twins 2 s apart.
With --control the pictures stay the same, and so does `stamp`.
"""
import collections
import signal
import sys
import time

from media_rig import CONTROL, INPUTS, JPEG, Monitors, Relay, Show, Source, Sources, conclude, hub, nodes_of, tai, venue

BY_SETTINGS = "--settings" in sys.argv
camera = Source("a", "picture", 1, INPUTS, ["v/g1", "v/g2"], size=600)
monitors = Monitors()


def keys(stamp):
    return {"name": "s", "video": {"mbps": 0.3}, "network": {"paths": 2, "delay_ms": 5}, "hub": [hub("h", twins=True, relayed=True)],
            "venue": [venue("v", [{"name": "a", "rtp": camera.rtp, "format": JPEG}], twins=True, relayed=True)],
            "production": [{"name": "p", "window_ms": 40, "output": [
                {"name": "o", "format": JPEG, "replicas": ["h/r1", "h/r2"],
                 "rtp": {"to": monitors.to("A"), "twin": {"to": monitors.to("B")}, "stamp": stamp}}]}]}


def both_ways(one, other, delay, loss):
    return [(one, other, None, delay, loss), (other, one, None, delay, loss)]


KEYS = keys("capture")
USUAL = both_ways("v/g1", "h/r2", 0.005, 0) + both_ways("v/g2", "h/r1", 0.005, 0)
with Sources([camera]) as sources, monitors, Relay(nodes_of(KEYS), 2) as relay, Show(KEYS) as show:
    relay.set(USUAL)
    show.bring_up()
    monitors.wait_on_air("A", "B")
    time.sleep(2)
    start = tai()
    if BY_SETTINGS:
        show.write(keys("capture" if CONTROL else "playout"))
        show.send(signal.SIGHUP, *(name for name in show.nodes if name != "h/receiver2"))
        time.sleep(2)
        show.send(signal.SIGHUP, "h/receiver2")
        time.sleep(1)
    else:
        relay.set(USUAL + both_ways("h/r2", "h/receiver", 0, 1) + both_ways("h/r2", "h/receiver2", 0, 0)
                  + both_ways("h/r1", "h/receiver2", 0, 1))
        for _ in range(3):
            time.sleep(4)
            sources.set("a", other_tag={} if CONTROL else {"v/g2": 6})
            time.sleep(1)
            sources.set("a", other_tag={})
    count = monitors.unlike("A", "B", start)
    print({leg: dict(collections.Counter(each.tag for each in monitors.pictures(leg, start))) for leg in "AB"})
    conclude(count == 0, f"{count} packets differ between the legs")
