"""A panel cuts an output. The output is later taken out of the show by a reload, and put back by another, so it starts on its
initial camera again.

A panel should be told the source that the output has. --control makes the first cut through the API.
"""
import json
import re
import time

from connectors_rig import CONTROL, reload_all
from rig import Panel, expect, finish, give_up
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text


def text(count):
    return whole_text([venue_keys(3)], [hub_keys(**Panel.KEYS)], [{"name": f"out{n}", "initial": "v/cam1"} for n in range(count)])


def on_air():
    return show.api("/v1/outputs")["outputs"][1]


with Nodes(text(2)) as show:
    show.bring_up("v", *HUB)
    time.sleep(1)
    panel = Panel()
    show.take("p/out1", "v/cam3") if CONTROL else panel.ask(2, 0, 0, 1, 2)
    time.sleep(1)
    control("the cut", replies := panel.ask(1, 0, 0, 1), bytes([3, 0, 0, 1, 2]) in replies)
    if not (reload_all(show, text(1)) and reload_all(show, text(2))):
        give_up("the reloads were refused")
    time.sleep(8)
    camera = re.search(r"v/cam(\d)", json.dumps(on_air()["program"]))
    replies = [reply for reply in Panel().ask(1, 0, 0, 1) if reply != "ACK"]
    print("the API says:", on_air()["program"])
    expect(f"a panel that interrogates is told source {int(camera[1]) - 1}", [reply.hex(" ") for reply in replies],
           replies == [bytes([3, 0, 0, 1, int(camera[1]) - 1])])
finish()
