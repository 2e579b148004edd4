"""Outputs of formats that rtp.md lists are handed on. No camera runs, so each carries black.

hand-off.md: the hand-off needs a `jpeg` or `raw` output, and sends H.264. A format that it cannot send should at least be refused
with a cause, as JPEG XS is. --control has only 4:2:2 of 10 bits.
"""
import time

from connectors_rig import CONTROL, FarEnd, SRT, hand_off, handed_output, needs_ffmpeg
from rig import at, camera_keys, expect, finish, wait_for
from sound_rig import sound_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

needs_ffmpeg()
FORMATS = ["raw 128x72 4:2:2 10-bit"] + ([] if CONTROL else ["raw 128x72 4:4:4 10-bit", "raw 128x72 4:2:2 12-bit",
                                                            "raw 128x72 rgb 10-bit", "jpeg 2560x144"])
for format in FORMATS:
    text = whole_text([venue_keys([camera_keys(format=format, sound=sound_keys())])], [hub_keys()], [handed_output(format)])
    with Nodes(text) as show, FarEnd(f"srt://{at(SRT)}?mode=listener") as taker:
        show.bring_up("v", *HUB)
        time.sleep(1)
        with hand_off(show, f"srt://{at(SRT)}") as unit:
            wait_for(lambda: len(taker.packets) > 200 or "framelock:" in unit.said(), 15)
            said = unit.said().splitlines()
        pictures = sum(stream == 0 for _, stream, *_ in taker.packets)
        expect(f"{format}: pictures at the taker, or a refusal", f"{pictures} pictures; {unit.starts} starts; its last words: {said[-1:]}",
               pictures > 25 or any(line.startswith("framelock:") for line in said))
finish()
