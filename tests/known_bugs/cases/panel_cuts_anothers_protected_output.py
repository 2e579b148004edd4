"""One panel protects an output. Another, behind the same address, connects a source to it.

The output should not be cut. --control gives the second panel an address of its own.
"""
import socket
import time

from connectors_rig import CONTROL
from rig import HOST, PANEL, Panel, at, expect, finish, give_up, wait_for
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

ELSEWHERE = "127.0.0.2"
hub = hub_keys(swp08={"listen": at(PANEL), "accept": [HOST, ELSEWHERE]})
with Nodes(whole_text([venue_keys(2)], [hub], [{"name": "out", "initial": "v/cam1"}])) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    first, second = Panel(), Panel()
    if CONTROL:
        second.link = socket.create_connection((HOST, PANEL), source_address=(ELSEWHERE, 0))
    first.ask(0x0C, 0, 0, 0, 5)
    if not wait_for(lambda: show.output()["locked_by"], 5):
        give_up("the protect did not lock the output")
    second.ask(0x02, 0, 0, 0, 1, seconds=2)
    program = show.output()["program"]
    expect("v/cam1 stays on air", program, program == ["v/cam1"])
finish()
