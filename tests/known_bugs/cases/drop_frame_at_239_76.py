"""The show runs at 239.76 frames a second. docs/switching.md has drop frame only at 29.97, 59.94 and 119.88, and for "any other" rate the frame's
place in its second of UTC. --control runs at 47.95.
"""
from connectors_rig import CONTROL
from rig import expect, finish
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

with Nodes(whole_text([venue_keys(1)], [hub_keys()], [{"name": "out", "initial": "v/cam1"}], fps="47.95" if CONTROL else "239.76")) as show:
    show.bring_up("v", *HUB)
    label = show.api("/v1/clock")["timecode"]
    expect("no drop frame", label, ";" not in label)
finish()
