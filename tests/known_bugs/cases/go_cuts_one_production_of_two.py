"""A panel's salvo has an output of each of two productions, and an operator has locked one of them.

A go that is answered as refused (7B 02) should have cut nothing. --control has no lock.
"""
import time

from connectors_rig import CONTROL, command, text_of
from rig import Panel, expect, finish
from twins_rig import HUB, Nodes, hub_keys, venue_keys

productions = [{"name": name, "output": [{"name": "out", "initial": "v/cam1"}]} for name in "pq"]
with Nodes(text_of([venue_keys(2)], [hub_keys(**Panel.KEYS)], productions)) as show:
    show.bring_up("v", *HUB)
    time.sleep(1)
    if not CONTROL:
        command(show, "lock", "q/out")
    panel = Panel()
    for destination in (0, 1):
        panel.ask(0x78, 0, 0, destination, 1, 7, seconds=0.2)
    result = [reply[1] for reply in panel.ask(0x79, 0, 7, seconds=3) if reply[0] == 0x7B]
    cut = [output["name"] for output in show.api("/v1/outputs")["outputs"] if output["program"] == ["v/cam2"]]
    expect("7B 00 and both cut, or 7B 02 and neither", f"7B {result}; cut: {cut}", (result, len(cut)) in (([0], 2), ([2], 0)))
finish()
