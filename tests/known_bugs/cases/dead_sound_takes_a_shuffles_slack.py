"""A dead sound silences only its own channels, and with `slack_ms = 80` a stop of 80 ms is never seen.

A level has the mix on channel 1 and a commentary on channel 2, and the commentary has been dead for seconds. The routers are
stopped for 40 ms, twelve times. No picture is lost, nor any of the mix on a plain level. On the shuffled level, each stop
silences the healthy mix.

With --control the commentary is alive.
"""
import signal
import time

from essence_rig import (CONTROL, INPUTS, JPEG, MONO, STEREO, Monitors, Show, Source, Sources, conclude, give_up, now_frame,
                         plain_show, venue)

camera, monitors = Source("cam", "picture", 1, INPUTS, ["v"]), Monitors()
sounds = [Source(name, "sound", tag, INPUTS + tag, ["v"]) for tag, name in ((2, "mix"), (3, "voice"))]
KEYS = plain_show(
    [venue("v", [{"name": "cam", "rtp": camera.rtp, "format": JPEG}],
           sound=[{"name": each.name, "rtp": each.rtp, "format": MONO} for each in sounds])],
    [{"name": "out", "format": JPEG, "rtp": {"to": monitors.to("out")}, "sound": [
        {"format": MONO, "follow": "venue", "rtp": {"to": monitors.to("plain")}},
        {"format": STEREO, "follow": "venue", "channels": [1, "v/voice:1"], "rtp": {"to": monitors.to("shuffled")}}]}],
    {"slack_ms": 80, "window_ms": 10})
ROUTERS, STOPS = ("h/r1", "h/r2", "h/r3"), 12

with Sources([camera, *sounds]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    sources.set("voice", on=CONTROL)
    time.sleep(3)
    first = now_frame() - 20
    for _ in range(STOPS):
        show.send(signal.SIGSTOP, *ROUTERS)
        time.sleep(0.04)
        show.send(signal.SIGCONT, *ROUTERS)
        time.sleep(1.013)
    last = now_frame() - 30
    pictures = {each.frame for each in monitors.pictures("out") if not each.repeat}
    plain, shuffled = monitors.sounds("plain"), monitors.sounds("shuffled", 2)
    whole = [frame for frame in range(first, last) if frame in pictures and plain.get(frame) == ((2, 1),)]
    if len(whole) < 0.9 * (last - first):
        give_up(f"only {len(whole)} of {last - first} frames had their picture and plain sound")
    lost = sum(frame in shuffled and shuffled[frame][0] == 0 for frame in whole)
    conclude(lost < STOPS / 3, f"{len(whole)} of {last - first} frames had their picture and the plain mix; "
                               f"in {lost} of those the shuffled level's mix was silent")
