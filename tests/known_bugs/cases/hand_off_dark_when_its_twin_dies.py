"""Twin receivers send an output's two legs to the hand-off's machine. The twin whose leg is being handed on is killed.

The far end should lack pictures for 3 s at most. --control kills the other twin.
"""
import time

from connectors_rig import CONTROL, FarEnd, SRT, hand_off, needs_ffmpeg
from rig import Camera, at, camera_keys, expect, finish, give_up, output_keys, tai, wait_for
from twins_rig import HUB, Nodes, PICTURE_LEGS, TWIN, hub_keys, legs, venue_keys, whole_text

needs_ffmpeg()
WATCH = 8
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
        killed = tai()
        show.end(TWIN if CONTROL else "h/receiver")
        time.sleep(WATCH)
        counts = taker.per_second(0, killed, killed + WATCH)
        expect("the far end lacks pictures for 3 s at most", counts, sum(count < 10 for count in counts) <= 3)
finish()
