"""An output has the fallbacks w/wide and v/high, and is on w/wide. Venue w's uplink has a 250 ms queue for 1.5 s, so the output goes on
to v/high. The queue drains. Three seconds later v/high dies. w/wide is well, so the output must go to it after
`fallback_after_ms` and 300 ms. A second output shows w/wide throughout, as a witness.

One router is down, so that one replica decides. With --all-routers it shows in about one run of four.
With --control w/wide itself stops for those 1.5 s, and the link stays well.
"""
import sys
import time

from media_rig import (CONTROL, INPUTS, JPEG, Monitors, Relay, Show, Source, Sources, conclude, give_up, hub, nodes_of,
                       tai, venue)

main, high = (Source(name, "picture", tag, INPUTS + tag, ["v"], size=1500) for tag, name in ((1, "main"), (3, "high")))
wide = Source("wide", "picture", 2, INPUTS + 2, ["w"], size=1500)
monitors = Monitors()
KEYS = {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1}, "hub": [hub("h", relayed=True)],
        "venue": [venue(name, [{"name": each.name, "rtp": each.rtp, "format": JPEG} for each in cameras], relayed=True)
                  for name, cameras in (("v", [main, high]), ("w", [wide]))],
        "production": [{"name": "p", "window_ms": 60, "output": [
            {"name": "o", "format": JPEG, "initial": "v/main", "fallback": ["w/wide", "v/high"], "rtp": {"to": monitors.to("picture")}},
            {"name": "witness", "format": JPEG, "initial": "w/wide", "rtp": {"to": monitors.to("witness")}}]}]}


def expect_on(tag):
    if {each.tag for each in monitors.pictures("picture", tai() - 0.3) if not each.repeat} != {tag}:
        give_up(f"the output is not on camera {tag}")


with Relay(nodes_of(KEYS), 2) as relay, Sources([main, wide, high]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("picture", "witness", seconds=25)
    if "--all-routers" not in sys.argv:
        show.end("h/r2")
    sources.set("main", on=False)
    time.sleep(3)
    expect_on(2)
    sources.set("wide", on=False) if CONTROL else relay.set([("w", "h", None, 0.25, 0)])
    time.sleep(1.5)
    sources.set("wide", on=True) if CONTROL else relay.set([])
    time.sleep(3)
    expect_on(3)
    died = tai()
    sources.set("high", on=False)
    time.sleep(4)
    print("alarms:", sorted({(alarm["kind"], alarm["text"]) for alarm in show.alarms() if "fallback" in alarm["kind"]}))
    time.sleep(7)
    frozen, lacked = (sum(each.repeat for each in monitors.pictures(name, died)) * 20 for name in ("picture", "witness"))
    if lacked > 400:
        give_up("w/wide was not well")
    conclude(frozen < 2000, f"the output was frozen for {frozen} ms, while the witness on w/wide lacked {lacked} ms")
