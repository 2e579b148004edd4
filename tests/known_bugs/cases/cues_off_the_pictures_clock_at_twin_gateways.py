"""An inserter with a clock of its own (`timing = "arrival"`) sends a cue a second to twin gateways, and nothing between, as
docs/sound-rtp.md allows. The second gateway hears it 8 ms after the first. The first gateway loses its feed for 4 s, and gets it
back. The second gateway gets every cue, so each must air once (changelog: "A cue airs once at twin gateways").

With --control the inserter is on the picture's clock. With --locked the camera runs free, and the inserter is locked (ST 2110).
"""
import collections
import sys
import time

from media_rig import CONTROL, INPUTS, JPEG, Monitors, Show, Source, Sources, conclude, give_up, hub, tai, venue

GATEWAYS, FREE, LOCKED = ["v/g1", "v/g2"], {"timing": "arrival", "offset_ms": 2}, "--locked" in sys.argv
picture = Source("picture", "picture", 1, INPUTS, GATEWAYS, size=1500, skew=123456789)
cues = Source("cues", "data", 1, INPUTS + 1, GATEWAYS, every=50, late={"v/g1": 0.004, "v/g2": 0.012},
              skew=picture.skew if CONTROL else 0 if LOCKED else 987654321)
monitors = Monitors()
camera = {"name": "a", "rtp": picture.rtp, "format": JPEG, **FREE,
          "data": {"rtp": cues.rtp, **({"timing": "st2110", "offset_ms": 0} if LOCKED and not CONTROL else FREE)}}
KEYS = {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1}, "venue": [venue("v", [camera], twins=True)],
        "hub": [hub("h")], "production": [{"name": "p", "delay_ms": 400, "window_ms": 60, "output": [
            {"name": "o", "format": JPEG, "rtp": {"to": monitors.to("picture")}, "data": {"rtp": {"to": monitors.to("data")}}}]}]}
spans = []


def span(label, count, loss):
    sources.set("cues", loss=loss)
    first = int(tai()) + 1
    time.sleep(first + count - 0.5 - tai())
    spans.append((label, range(first * 50, (first + count) * 50, 50)))


with Sources([picture, cues]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("picture", seconds=25)
    time.sleep(2)
    span("healthy", 3, {})
    span("the first gateway loses one packet", 1, {"v/g1": 1})
    span("healthy", 3, {})
    span("the first gateway has lost the feed", 4, {"v/g1": 1})
    span("the feed is back", 3, {})
    time.sleep(1)
    aired = collections.Counter(cue for found in monitors.data("data").values() for _, cue in found)
    counts = [[aired[frame] for frame in frames] for _, frames in spans]
    for (label, _), each in zip(spans, counts):
        print(f"{label}: the cues aired {each} times")
    print("stalls of over 40 ms:", sum(late > 0.04 for _, late in sources.stalls()))
    if counts[0] != [1, 1, 1]:
        give_up("cues do not air in a healthy show")
    counts = sum(counts, [])
    conclude(set(counts) == {1}, f"{counts.count(0)} cues were lost, and {counts.count(2)} aired twice")
