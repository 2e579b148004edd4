"""One panel connects a camera that has no signal, whose cut lands a whole delay later. A panel at another address then connects a warm
camera, whose cut lands first, and airs for about half a second.

panels.md: every panel gets 04 once a connect is acknowledged, and a refused one gets 03. --control leaves out the first connect.
"""
import socket

from connectors_rig import CONTROL
from rig import Camera, HOST, Monitor, PANEL, Panel, at, camera_keys, expect, finish, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

desk = {"swp08": {"listen": at(PANEL), "accept": [HOST, BLUE]}}
text = whole_text([venue_keys([camera_keys(n) for n in range(3)])], [hub_keys(**desk)], [output_keys()], delay_ms=700, carry=["v/cam1"])
with Nodes(text) as show, Monitor() as monitor, Camera(0, tag=1), Camera(1, tag=2):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    first, second = Panel(), Panel()
    second.link.close()
    second.link = socket.create_connection((HOST, PANEL), source_address=(BLUE, 0))
    if not CONTROL:
        first.ask(2, 0, 0, 0, 2, seconds=0.15)
    second.replies(0.01)
    replies = [reply for reply in second.ask(2, 0, 0, 0, 1, seconds=3) if reply != "ACK"]
    aired = monitor.seen().tags[2]
    print(f"{aired} pictures of the second panel's camera aired")
    expect("04 with source 1 if that aired, and otherwise 03", [reply.hex(" ") for reply in replies],
           bytes([4, 0, 0, 0, 1]) in replies if aired else any(reply[0] == 3 for reply in replies))
finish()
