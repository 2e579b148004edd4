"""An interlaced output, and an HLG one (--hlg), are handed on as SRT. The taker should be told the scan and the colour that the SDP file
states (docs/rtp.md: "framelock converts nothing"). --control is progressive BT.709.
"""
import json
import sys
import time

from connectors_rig import CONTROL, FieldCamera, INTERLACED, SRT, hand_off, needs_ffmpeg
from rig import Camera, MONITOR, RAW, at, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

needs_ffmpeg()
HLG = "--hlg" in sys.argv
format = RAW + " bt709" if CONTROL else RAW + " bt2100-hlg" if HLG else INTERLACED
output = output_keys(format=format, rtp={"to": at(MONITOR + 2), "sdp": "hand-off.sdp"})
text = whole_text([venue_keys([camera_keys(format=format)])], [hub_keys()], [output], fps="25" if format == INTERLACED else "50", delay_ms=400)
with Nodes(text) as show, FieldCamera() if format == INTERLACED else Camera():
    show.bring_up("v", *HUB)
    time.sleep(2)
    probe = show.spawn(["ffprobe", "-v", "quiet", "-show_entries", "stream=field_order,color_space,color_transfer,color_primaries",
                        "-of", "json", f"srt://{at(SRT)}?mode=listener"], "probe.json")
    time.sleep(1)
    with hand_off(show, f"srt://{at(SRT)}"):
        probe.wait(40)
    found = json.loads(show.read("probe.json"))["streams"][0]
    if format == INTERLACED:
        expect("an interlaced stream (or one that was deinterlaced)", found, found["field_order"] != "progressive")
    else:
        wanted = "bt2020" if HLG and not CONTROL else "bt709"
        expect(f"{wanted} primaries and matrix", found, found.get("color_primaries") == wanted and found.get("color_space", "").startswith(wanted))
finish()
