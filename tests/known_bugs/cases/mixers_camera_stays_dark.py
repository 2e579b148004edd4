"""A vision mixer takes two outputs, and sends a desk its tally. The venue's lamps should follow what the mixer has on air."""
import socket
import struct

from connectors_rig import Lamps
from rig import CAMERA, HOST, TALLY, at, expect, finish, wait_for
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OFF, RED, GREEN = 0, 1, 2
mixer = {"listen": at(CAMERA), "accept": [HOST], "inputs": [{"display": n, "output": f"p/iso{n}"} for n in (1, 2)]}
text = whole_text([venue_keys(2, tally=[{"to": at(TALLY)}])], [hub_keys(mixer=[mixer])],
                  [{"name": f"iso{n}", "initial": f"v/cam{n}", "on_air": True} for n in (1, 2)])


def follows(sent, wanted):
    displays = b"".join(struct.pack("<HHH", n, colour << 4, 0) for n, colour in enumerate(sent, 1))
    way_out.sendto(struct.pack("<HBBH", 4 + len(displays), 0, 0, 0) + displays, (HOST, CAMERA))
    return lamps.now() == dict(enumerate(wanted))


with Nodes(text) as show, Lamps() as lamps, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as way_out:
    show.bring_up("v", *HUB)
    for sent, wanted in ((RED, GREEN), ("red", "green")), ((OFF, RED), ("off", "red")):
        has_followed = wait_for(lambda: follows(sent, wanted), 20)
        expect(f"the lamps are {wanted}", lamps.now(), has_followed)
finish()
