"""Twin receivers send an output's two legs to the hand-off's machine. Its ffmpeg is stopped for 1.5 s, and both legs go on.

The far end should keep its call. --control stops nothing.
"""
import os
import signal
import time
from contextlib import suppress

from connectors_rig import CONTROL, FarEnd, SRT, ffmpeg_of, hand_off, needs_ffmpeg
from rig import Camera, at, camera_keys, expect, finish, give_up, output_keys, tai, wait_for
from twins_rig import HUB, Nodes, PICTURE_LEGS, TWIN, hub_keys, legs, venue_keys, whole_text

needs_ffmpeg()
output = output_keys(rtp=legs(PICTURE_LEGS, sdp="hand-off.sdp"))
with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys(twins=True)], [output])) as show, Camera():
    show.bring_up("v", *HUB)
    time.sleep(2)
    with (FarEnd(f"srt://{at(SRT)}?mode=listener&latency=200000") as taker,
          hand_off(show, f"srt://{at(SRT)}?latency=200000") as unit):
        if not wait_for(lambda: min(taker.per_second(0, tai() - 2.01, tai())) > 20, 20):
            give_up("nothing was handed on: " + unit.said())
        show.start(TWIN)
        time.sleep(4)
        calls = taker.starts
        ffmpeg = ffmpeg_of(unit)
        if not CONTROL:
            os.kill(ffmpeg, signal.SIGSTOP)
            time.sleep(1.5)
            with suppress(ProcessLookupError):
                os.kill(ffmpeg, signal.SIGCONT)
        time.sleep(5)
        expect("the far end keeps its call", f"{taker.starts - calls} new calls", taker.starts == calls)
finish()
