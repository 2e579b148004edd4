"""One receiver sends an output to a source-specific group from two of its addresses, one on each network. show-file.md allows that,
since each has a `from` of its own.

Both destinations should get the output, and each SDP file name its own source. It runs in a network namespace.
--control gives the second another group.
"""
import collections
import os
import re
import socket

from connectors_rig import CONTROL, own_network
from rig import Camera, MONITOR, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, check_text, hub_keys, last_line, venue_keys, whole_text

SOURCES, GROUPS = ["10.9.0.1", "10.9.1.1"], ["232.1.1.1", "232.1.1.2" if CONTROL else "232.1.1.1"]
own_network(*SOURCES)
entries = [{"to": f"{GROUPS[n]}:{MONITOR}", "from": SOURCES[n], "interface": f"plant{n}", "sdp": f"{n}.sdp"} for n in (0, 1)]
text = whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys(rtp=entries)])
status, said = check_text(text)
if status:
    expect("a refusal", last_line(said), True)
    finish()
with Nodes(text) as show, Camera(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as device:
    device.bind(("", MONITOR))
    device.settimeout(3)
    for group, source in zip(GROUPS, SOURCES):
        device.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + socket.inet_aton(source))
    show.bring_up("v", *HUB)
    heard = collections.Counter(device.recvfrom(2048)[1][0] for _ in range(5000))
    print("alarms:", only(show.alarms(), "rtp_out_setup"))
    expect("packets from both sources", dict(heard), set(heard) == set(SOURCES))
    for n, source in enumerate(SOURCES):
        exists = os.path.exists(os.path.join(show.folder, f"{n}.sdp"))
        line = re.search(r"a=source-filter.*\d", show.read(f"{n}.sdp"))[0] if exists else "there is no such file"
        expect(f"{n}.sdp names {source}", line, line.endswith(source))
finish()
