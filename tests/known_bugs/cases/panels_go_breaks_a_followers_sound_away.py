"""A panel that sends a follower's sound to the camera that its picture is going to gets a breakaway, and wrong sound later.

p/out1 follows p/out0. One go cuts p/out0's picture, and the sound of both, to source 1. By docs/sound.md a connect "to the
camera that the picture is on, or on its way to, makes the level follow". Then p/out0 is cut to v/cam2. Right: both carry
v/cam2's sound. With --control the go names the follower's picture too.
"""
import socket
import time

from record_rig import API, CONTROL, Air, Plant, expect, finish, give_up, ip, production, routers, show_text, wait_for

nodes, both = ["v", *routers("a"), "a/receiver", "a/desk"], production("p", routers("a"), (0, 1), sound={"format": "L16/48000/1"})
del both["output"][1]["initial"]
both["output"][1]["follows"] = "out0"
text = show_text(nodes, [both]).replace(", mbps = 1 }", ', mbps = 1, sound = { test_tone = true, format = "L16/48000/1" } }')
text = text.replace("listen = ", f'swp08 = {{ listen = "{ip("a/desk")}:{API + 1}", accept = ["127.0.0.1"] }}, listen = ')


def framed(*data):
    return b"\x10\x02" + bytes([*data, len(data), -(sum(data) + len(data)) & 255]).replace(b"\x10", b"\x10\x10") + b"\x10\x03"


with Air(), Plant(text) as plant:
    plant.found(*nodes)
    with socket.create_connection((ip("a/desk"), API + 1), 5, ("127.0.0.1", 0)) as panel:
        for level, destination in [(0, 0), (1, 0), (1, 1)] + [(0, 1)] * CONTROL:
            panel.sendall(framed(0x78, level, 0, destination, 1, 7))
        panel.sendall(framed(0x79, 0, 7))
        if not wait_for(lambda: plant.outputs()["p/out1"]["program"] == ["v/cam1"], 5):
            give_up(f"the go did not cut: {panel.recv(999).hex()}")
    plant.cut("p/out0", "v/cam2")
    time.sleep(2)
    carried = [(each["program"], each["heard"]) for each in plant.outputs().values()]
    expect("both carry v/cam2 and its sound", carried, carried == [(["v/cam2"], ["v/cam2/sound"])] * 2)
finish()
