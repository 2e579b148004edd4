"""A panel's salvo has an output of each of two productions. The routers of one die just before the go.

A go should cut both or neither. It cuts one, and says so (7B 01). --control kills no router.
"""
import time

from connectors_rig import CONTROL, FAR_ROUTERS, start_far_routers, two_productions
from rig import Panel, expect, finish
from twins_rig import HUB, Nodes, venue_keys

with Nodes(two_productions(venue_keys(4), **Panel.KEYS)) as show:
    start_far_routers(show)
    show.bring_up("v", *HUB)
    time.sleep(2)
    panel = Panel()
    for destination in (0, 1):
        panel.ask(0x78, 0, 0, destination, 1, 7, seconds=0.2)
    if not CONTROL:
        show.end(*FAR_ROUTERS)
    result = [reply[1] for reply in panel.ask(0x79, 0, 7, seconds=10) if reply[0] == 0x7B]
    cut = [output["name"] for output in show.api("/v1/outputs")["outputs"] if output["program"] == ["v/cam2"]]
    expect("7B 00 and both cut, or 7B 02 and neither", f"7B {result}; cut: {cut}", (result, len(cut)) in (([0], 2), ([2], 0)))
finish()
