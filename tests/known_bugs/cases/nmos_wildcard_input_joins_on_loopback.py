"""A camera's `rtp` is "0.0.0.0:PORT", as twin-gateways.md has it for unicast. A control system connects the input to a camera's
multicast stream by its SDP file. The gateway has one network, with the default route.

The camera should air, and IS-05 should give an `interface_ip` to which a camera can send. It runs in a network namespace.
--control gives the gateway's own address in place of 0.0.0.0.
"""
import time

from connectors_rig import CONTROL, NMOS, NOW, Nmos, group_sdp, own_network
from rig import CAMERA, Camera, Monitor, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

PLANT, GROUP = "10.9.0.1", "239.10.0.1"
own_network(PLANT)
keys = camera_keys(rtp=f"{PLANT if CONTROL else '0.0.0.0'}:{CAMERA}")
with Nodes(whole_text([venue_keys([keys], nmos={"listen": f"{PLANT}:{NMOS[0]}", "accept": [PLANT]})], [hub_keys()], [output_keys()])) as show, \
        Monitor() as monitor:
    show.bring_up("v", *HUB)
    gateway = Nmos("receivers", host=PLANT)
    id = gateway.ids()["v/cam0"]
    with Camera(source=PLANT) as camera:
        camera.to = PLANT, CAMERA
        monitor.wait_on_air()
        where = gateway.get(id, "active")["transport_params"][0]["interface_ip"]
        expect(f"while unicast comes in at {PLANT}, `interface_ip` is not loopback", where, not where.startswith("127."))
        camera.to = GROUP, CAMERA
        gateway.must(id, {**group_sdp(GROUP, CAMERA, PLANT), "master_enable": True, **NOW})
        time.sleep(3)
        monitor.seen()
        time.sleep(3)
        seen = monitor.seen()
        print("active:", gateway.get(id, "active")["transport_params"], "alarms:", only(show.alarms(), "rtp_no"))
        expect("the group's camera airs", seen, seen.clean(3, 25))
finish()
