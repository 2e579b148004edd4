"""A camera's encoder dies. The control system connects the same input to the spare encoder, which is another machine that sends to
the same address and port. Its SDP file has no source filter, which is optional.

nmos.md: an activation connects the input. It is answered 200, and the node says that it is subscribed to the spare.
--control has the spare send to another port.
"""
import uuid

import time

from connectors_rig import CONTROL, NOW, Nmos, camera_sdp, nmos_keys
from rig import CAMERA, Camera, Monitor, camera_keys, expect, finish, only, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

SPARE_NUMBER = 5 if CONTROL else 0
with Nodes(whole_text([venue_keys([camera_keys()], **nmos_keys())], [hub_keys()], [output_keys()])) as show, Monitor() as monitor:
    show.bring_up("v", *HUB)
    gateway = Nmos("receivers")
    id = gateway.ids()["v/cam0"]
    gateway.must(id, {**camera_sdp(CAMERA), "sender_id": str(uuid.uuid4()), "master_enable": True, **NOW})
    with Camera(tag=1):
        monitor.wait_on_air()
    time.sleep(1)
    with Camera(SPARE_NUMBER, tag=2, source=BLUE):
        spare = str(uuid.uuid4())
        status, _ = gateway.patch(id, {**camera_sdp(CAMERA + SPARE_NUMBER), "sender_id": spare, "master_enable": True, **NOW})
        time.sleep(12)
        monitor.seen()
        time.sleep(3)
        seen = monitor.seen()
        print(f"answer {status}; subscribed to the spare: {gateway.get(id, 'active')['sender_id'] == spare}; alarms: {only(show.alarms())}")
        expect("the spare airs, if the connection was accepted", seen, status != 200 or seen.tags[2] > 100)
finish()
