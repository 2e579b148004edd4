"""A camera that runs free sends 50 even frames a second to twin gateways, and stamps them from a clock that ticks 64 times a second,
as a PC's does. Nothing fails.

One gateway airs every picture, and so should twins (T1, T3). --control has one gateway.
"""
import time

from media_rig import CONTROL, INPUTS, JPEG, Monitors, Show, Source, Sources, conclude, hub, tai, venue


class Coarse(Source):
    first = None

    def packets(self, frame, fps):
        if self.first:
            self.skew = 987654321 - int((frame - self.first) * 20 % 15.625 * 90)
        return super().packets(frame, fps)


picture, monitors = Coarse("picture", "picture", 1, INPUTS, ["v"] if CONTROL else ["v/g1", "v/g2"], skew=987654321), Monitors()
camera = {"name": "a", "rtp": picture.rtp, "format": JPEG, "timing": "arrival", "offset_ms": 0}
KEYS = {"name": "s", "video": {"mbps": 3}, "network": {"paths": 2, "delay_ms": 1}, "venue": [venue("v", [camera], twins=not CONTROL)],
        "hub": [hub("h")],
        "production": [{"name": "p", "window_ms": 40, "output": [{"name": "o", "format": JPEG, "rtp": {"to": monitors.to("picture")}}]}]}

with Sources([picture]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("picture")
    sources.set("picture", first=int(tai() * 50))
    time.sleep(4)
    start = tai()
    time.sleep(8)
    pictures = monitors.pictures("picture", start)
    repeats = sum(each.repeat for each in pictures)
    conclude(repeats <= 20, f"{repeats} repeats in {len(pictures)} frames, with {len(sources.stalls())} stalls; alarms: {show.alarm_kinds()}")
