"""A camera has a leg on each of two interfaces. The second has no address for a while, as when its cable is out and its lease is gone.
Meanwhile a control system connects the camera by an SDP file with two legs. The address comes back, and later the first network fails.

nmos.md: "auto" means what the show file has, so the second leg should be on its own interface, and the camera stay on air.
It runs in a network namespace. --control makes the connection before the address goes.
"""
import contextlib
import itertools
import socket
import subprocess
import time

from connectors_rig import CONTROL, NOW, Nmos, group_sdp, nmos_keys, own_network
from rig import BASE, CAMERA, Camera, Monitor, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

ADDRESSES, GROUPS = ["10.9.0.1", "10.9.1.1"], ["239.10.0.2", "239.11.0.2"]
own_network(*ADDRESSES)


class OnTwoNetworks(Camera):
    def __init__(self):
        super().__init__()
        self.legs = {group: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for group in GROUPS}
        for leg, address in zip(self.legs.values(), ADDRESSES):
            leg.bind((address, BASE + 95))

    def send(self, packets):
        for packet, (group, leg) in itertools.product(packets, list(self.legs.items())):
            with contextlib.suppress(OSError):
                leg.sendto(packet, (group, CAMERA))


def connect_both_legs():
    first, second = (group_sdp(group, CAMERA, source)["transport_file"]["data"] for group, source in zip(GROUPS, ADDRESSES))
    data = (first.replace("t=0 0\r\n", "t=0 0\r\na=group:DUP primary secondary\r\n") + "a=mid:primary\r\n"
            + second[second.index("m=video"):] + "a=mid:secondary\r\n")
    gateway.must(id, {"transport_file": {"type": "application/sdp", "data": data}, "master_enable": True, **NOW})


def second_address(change):
    subprocess.run(["ip", "addr", change, ADDRESSES[1] + "/24", "dev", "plant1"], check=True)
    time.sleep(8)


keys = camera_keys(rtp=f"239.10.0.1:{CAMERA}", interface="plant0", second_leg={"rtp": f"239.11.0.1:{CAMERA}", "interface": "plant1"})
with Nodes(whole_text([venue_keys([keys], **nmos_keys())], [hub_keys()], [output_keys()])) as show, Monitor() as monitor, \
        OnTwoNetworks() as camera:
    show.bring_up("v", *HUB)
    gateway = Nmos("receivers")
    id = gateway.ids()["v/cam0"]
    if CONTROL:
        connect_both_legs()
    second_address("del")
    if not CONTROL:
        connect_both_legs()
    monitor.wait_on_air()
    second_address("add")
    print("interface_ip:", [leg["interface_ip"] for leg in gateway.get(id, "active")["transport_params"]], only(show.alarms(), "rtp_one"))
    del camera.legs[GROUPS[0]]
    monitor.seen()
    time.sleep(3)
    seen = monitor.seen()
    expect("the second leg carries the camera", seen, seen.clean(3, 25))
finish()
