"""A control system connects a camera by its SDP file, which names its source as ST 2110 files do. Later the engineer gives the
camera a `second_leg` and reloads.

nmos.md: if a new show file adds the stream's other leg, the connection stays. rtp.md: adding a leg costs no frame.
--control reloads a file that adds another camera instead.
"""
import time

from connectors_rig import CONTROL, NOW, Nmos, camera_sdp, nmos_keys, reload_all
from rig import CAMERA, Camera, HOST, Monitor, at, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

CONNECTED = CAMERA + 5


def text(cameras):
    return whole_text([venue_keys(cameras, **nmos_keys())], [hub_keys()], [output_keys()])


with Nodes(text([camera_keys()])) as show, Monitor() as monitor:
    show.bring_up("v", *HUB)
    gateway = Nmos("receivers")
    id = gateway.ids()["v/cam0"]
    gateway.must(id, {**camera_sdp(CONNECTED, HOST), "master_enable": True, **NOW})
    with Camera(5):
        monitor.wait_on_air()
        new = [camera_keys(), camera_keys(1)] if CONTROL else [camera_keys(second_leg={"rtp": at(CAMERA + 1)})]
        reload_all(show, text(new))
        monitor.seen()
        time.sleep(3)
        seen, active = monitor.seen(), gateway.get(id, "active")
        print("alarms:", {kind: words for kind, words in show.alarms().items() if kind.startswith("nmos")})
        expect("the camera stays on air", seen, seen.clean(3, 25))
        leg = active["transport_params"][0]
        expect(f"its input is still on, at port {CONNECTED}", f"master_enable {active['master_enable']}, {leg}",
               active["master_enable"] and leg["destination_port"] == CONNECTED)
finish()
