"""The hand-off waits with `mode=listener`, as hand-off.md offers, and the taker calls 45 s later.

The taker should get the live output, picture and sound, from when it calls. --control calls at once.
"""
import time

from connectors_rig import CONTROL, FarEnd, SRT, hand_off, handed_output, needs_ffmpeg
from rig import Camera, at, camera_keys, expect, finish, tai
from sound_rig import Microphone, sound_keys, tone
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

needs_ffmpeg()
WATCH = 35
text = whole_text([venue_keys([camera_keys(sound=sound_keys())])], [hub_keys()], [handed_output()])
with Nodes(text) as show, Camera(), Microphone(tone(), samples=240):
    show.bring_up("v", *HUB)
    time.sleep(2)
    with hand_off(show, f"srt://{at(SRT)}?mode=listener&latency=200000"):
        time.sleep(0.5 if CONTROL else 45)
        called = tai()
        with FarEnd(f"srt://{at(SRT)}?latency=200000") as taker:
            time.sleep(WATCH)
            for stream, name in enumerate(("pictures", "sound packets")):
                counts = taker.per_second(stream, called, called + WATCH)
                expect(f"{name} in every second, after 8 s to start", counts, counts[8:].count(0) <= 1)
            stamps = [stamp for _, stream, stamp, _ in taker.packets if stream == 0] or [0]
            expect(f"no more than about {WATCH} s of programme, and so nothing from long before the call",
                   f"its time stamps span {max(stamps) - min(stamps):.0f} s", max(stamps) - min(stamps) < WATCH + 8)
finish()
