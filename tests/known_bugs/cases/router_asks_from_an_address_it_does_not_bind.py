"""show-file.md: a node sends from its `bind`. A router asks the others now and then whether it was removed, and did so from whatever address the
machine chose. Here a listener stands at the address of the third router, which is off. With --control the routers have the machine's first address."""
import socket
import sys
import time

from rig import BASE, HOST, expect, finish
from twins_rig import Nodes, hub_keys, venue_keys, whole_text

OWN = HOST if "--control" in sys.argv else "127.0.0.7"
hub = {**hub_keys(), "router": [{"address": f"{OWN}:{BASE + 6 * place}"} for place in (4, 5, 6)]}
with Nodes(whole_text([venue_keys(1)], [hub], [{"name": "a"}])) as show, socket.socket(type=socket.SOCK_DGRAM) as third:
    show.bring_up("v", "h/r1", "h/r2", "h/r3", "h/receiver", "h/desk")
    show.end("h/r3")
    third.bind((OWN, BASE + 6 * 6))
    third.settimeout(1)
    askers, end = set(), time.monotonic() + 30
    while not askers and time.monotonic() < end:
        host, port = third.recvfrom(2048)[1]
        if not BASE <= port < BASE + 60:
            askers.add(host)
    expect(f"a router asks from {OWN}", askers, askers == {OWN})
    finish()
