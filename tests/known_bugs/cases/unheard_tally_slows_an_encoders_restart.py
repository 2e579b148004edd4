"""An encoder that restarts on a new port airs after 250 ms if its old port is closed, and UDP and ICMP pass (rtp.md).

Here they do, but the gateway also sends tally to the encoder's machine, where the lamps' program is not running. Linux gives one peer
one ICMP answer a second, and the tally gets nearly all of them. So the camera is frozen for up to 10 s.
With --control the lamps' program is running. It needs root, since loopback has no such limit.
"""
import ctypes
import os
import socket
import subprocess
import time

from connectors_rig import CONTROL, own_network
from rig import CAMERA, TALLY, Camera, Monitor, camera_keys, expect, finish, output_keys, wait_for
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

os.environ["PATH"] += ":/usr/sbin"
own_network("192.0.2.1")
GATEWAY, ENCODER = "192.0.2.1", "192.0.2.2"
setns, libc = ctypes.CDLL(None).setns, ctypes.CDLL(None)
here = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
libc.unshare(0x40000000)
there = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
setns(here, 0)
subprocess.run(["ip", "link", "set", "far0", "netns", f"/proc/{os.getpid()}/fd/{there}"], check=True)
setns(there, 0)
subprocess.run(f"ip addr add {ENCODER}/24 dev far0 && ip link set far0 up && ip link set lo up", shell=True, check=True)
setns(here, 0)


def encoders_socket(port=0):
    setns(there, 0)
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    setns(here, 0)
    made.bind((ENCODER, port))
    return made


cameras = [camera_keys(rtp=f"{GATEWAY}:{CAMERA}"), *({"name": f"other{n}"} for n in range(23))]
TEXT = whole_text([venue_keys(cameras, tally=[{"to": f"{ENCODER}:{TALLY}"}])], [hub_keys()], [output_keys(on_air=True)], delay_ms=400)
lamps = encoders_socket(TALLY) if CONTROL else None
camera = Camera()
camera.to, camera.socket = (GATEWAY, CAMERA), encoders_socket()
with Nodes(TEXT) as show, Monitor() as monitor, camera:
    show.bring_up("v", *HUB)
    monitor.wait_on_air(15)
    freezes = []
    for _ in range(4):
        time.sleep(6)
        camera.paused = True
        time.sleep(0.3)
        old, camera.socket = camera.socket, encoders_socket()
        old.close()
        camera.ssrc, camera.paused = camera.ssrc + 1, False
        time.sleep(1)
        wait_for(lambda: not monitor.frames[-1].repeat, 12)
        freezes.append(monitor.seen().freeze / 50)
        if freezes[-1] >= 1:
            break
expect("each restart of 0.3 s freezes the camera for under 1 s", freezes, max(freezes) < 1)
finish()
