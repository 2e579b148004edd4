"""rtp.md: a new port "airs after 250 ms if the old port is closed". The input listens at a subnet's broadcast address. The probe now leaves from the input's own socket, and the
kernel gives the ICMP to no socket that is bound to such an address. So a restart costs 10 s. --control listens at the machine's own address."""
import socket
import time

from connectors_rig import CONTROL, own_network
from rig import CAMERA, Camera, Monitor, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

own_network("192.0.2.1")
TO = "192.0.2.1" if CONTROL else "192.0.2.255"


def encoder(tag):
    camera = Camera(tag=tag, source="192.0.2.1")
    camera.to = TO, CAMERA
    camera.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    return camera


with Nodes(whole_text([venue_keys([camera_keys(rtp=f"{TO}:{CAMERA}")])], [hub_keys()], [output_keys()])) as show, Monitor() as monitor:
    with encoder(1):
        show.bring_up("v", *HUB)
        monitor.wait_on_air()
    time.sleep(0.3)
    with encoder(2):
        monitor.seen()
        time.sleep(4)
        seen = monitor.seen()
    expect("over 100 pictures of the restarted encoder (2) in 4 s", dict(seen.tags), seen.tags[2] > 100)
finish()
