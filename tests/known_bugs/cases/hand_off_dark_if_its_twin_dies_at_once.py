"""Twin receivers send an output's two legs to the hand-off's machine. The first twin is killed 0.3 s after ffmpeg starts.

The far end should have pictures 6 s later. --control kills it after 5 s.
"""
import time

from connectors_rig import CONTROL, FarEnd, SRT, ffmpeg_of, hand_off, needs_ffmpeg
from rig import Camera, at, camera_keys, expect, finish, output_keys, tai, wait_for
from twins_rig import HUB, Nodes, PICTURE_LEGS, TWIN, hub_keys, legs, venue_keys, whole_text

needs_ffmpeg()
output = output_keys(rtp=legs(PICTURE_LEGS, sdp="hand-off.sdp"))
with Nodes(whole_text([venue_keys([camera_keys()])], [hub_keys(twins=True)], [output])) as show, Camera():
    show.bring_up("v", *HUB, TWIN)
    time.sleep(3)
    with (FarEnd(f"srt://{at(SRT)}?mode=listener&latency=200000") as taker,
          hand_off(show, f"srt://{at(SRT)}?latency=200000") as unit):
        wait_for(lambda: ffmpeg_of(unit), 10)
        time.sleep(5 if CONTROL else 0.3)
        killed = tai()
        show.end("h/receiver")
        time.sleep(9)
        counts = taker.per_second(0, killed + 6, killed + 8)
        expect("the far end has pictures again", counts, min(counts) > 10)
finish()
