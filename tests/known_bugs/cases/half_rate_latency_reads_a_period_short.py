"""`rtp_in_latency_seconds` runs from a picture's capture to its last packet, and docs/rtp.md says to set the delay by it.

A half-rate camera's pictures come 200 ms after their capture, and the delay is 200 ms. Every other frame is a repeat. The
metric reads 20 ms too little, and `rtp_timing`, which names that cause, is not raised.

With --control the camera is as late, at the full rate.
"""
import time

from essence_rig import CONTROL, INPUTS, JPEG, Monitors, Show, Source, Sources, conclude, give_up, plain_show, tai, venue

LATENCY = 0.2005
near = Source("near", "picture", 1, INPUTS, ["v"])
slow = Source("slow", "picture", 2, INPUTS + 1, ["v"], every=1 if CONTROL else 2, late={"v": LATENCY - 0.002}, size=1000)
monitors = Monitors()
KEYS = plain_show([venue("v", [{"name": "near", "rtp": near.rtp, "format": JPEG},
                               {"name": "slow", "rtp": slow.rtp, "format": JPEG, "half_rate": not CONTROL}])],
                  [{"name": "out", "format": JPEG, "initial": "v/near", "rtp": {"to": monitors.to("out")}}], {"delay_ms": 200})

with Sources([near, slow]), monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    time.sleep(3)
    answer = show.take("p/out", "v/slow")
    time.sleep(1.5)
    start, readings = tai(), []
    for _ in range(9):
        time.sleep(0.4)
        readings += [value for name, value in show.metrics("v", "rtp_in_latency_seconds").items() if "v/slow" in name]
    pictures = monitors.pictures("out", start)
    if answer.get("result") != "ack" or len(pictures) < 100:
        give_up(f"the take failed: {answer}")
    read, repeats = sorted(readings)[4], sum(each.repeat for each in pictures)
    conclude(read > LATENCY - 0.005, f"a latency of {1000 * LATENCY:.0f} ms reads as {1000 * read:.0f}; {repeats} of {len(pictures)} "
                                     f"frames were repeats; the alarms are {show.alarm_kinds()}")
