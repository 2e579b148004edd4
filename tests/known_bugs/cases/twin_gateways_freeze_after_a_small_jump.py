"""A camera that runs free sends to twin gateways. Its timestamps jump 160 ms ahead, once. Nothing fails.

A jump in an "arrival" source is followed within 4 frames, or 13 (M6). twin-gateways.md lets the frames keep their old numbers for 3 s,
but the output freezes for that long. --control has one gateway.
"""
import time

from media_rig import CONTROL, INPUTS, JPEG, Monitors, Show, Source, Sources, conclude, hub, tai, venue

SKEW = 987654321
picture, monitors = Source("picture", "picture", 1, INPUTS, ["v"] if CONTROL else ["v/g1", "v/g2"], skew=SKEW), Monitors()
camera = {"name": "a", "rtp": picture.rtp, "format": JPEG, "timing": "arrival", "offset_ms": 0}
KEYS = {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1}, "venue": [venue("v", [camera], twins=not CONTROL)],
        "hub": [hub("h")],
        "production": [{"name": "p", "window_ms": 40, "output": [{"name": "o", "format": JPEG, "rtp": {"to": monitors.to("picture")}}]}]}

with Sources([picture]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("picture")
    time.sleep(2)
    start = tai()
    sources.set("picture", skew=SKEW + 160 * 90)
    time.sleep(5)
    repeats = sum(each.repeat for each in monitors.pictures("picture", start))
    conclude(repeats <= 30, f"{repeats} repeats, with {len(sources.stalls())} stalls")
