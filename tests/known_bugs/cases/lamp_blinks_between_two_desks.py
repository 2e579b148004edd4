"""A camera's lamp goes dark once a second while it is on air, if two desks send different productions to it.

One desk sends the tally of `p`, and the other that of `q`, to one listener. Each tells it "off" for the other's
cameras, even at a venue that its own production may not use. `check` refuses two such entries at one desk, and
passes these with no word. A refusal would do. With --control both desks send both productions.
"""
import socket
import time

from control_rig import CONTROL, Cluster, check_text, text_of
from rig import HOST, TALLY, at, expect, finish

tally = lambda name: {"tally": [{"to": at(TALLY), "productions": ["p", "q"] if CONTROL else [name]}]}
text = text_of([{"name": "p", "outputs": 1, "venues": ["v"]}, {"name": "q", "outputs": 1, "venues": ["w"]}],
               [{"name": "v", "cameras": 2}, {"name": "w", "cameras": 2}], desk=tally("p"), desk2=tally("q"))
status, words = check_text(text)
if status and "tally" in words:
    expect("the file is refused, or the lamp is steady", words, True)
    finish()
with Cluster(text, venues=("v", "w")) as show, socket.socket(type=socket.SOCK_DGRAM) as listener:
    time.sleep(3)
    camera, told = show.outputs()["q/out1"]["program"][0], []
    listener.bind((HOST, TALLY))
    listener.settimeout(3)
    end = time.monotonic() + 4
    while time.monotonic() < end:
        packet = listener.recv(2048)
        told += [("off", "red", "green", "amber")[packet[8] & 3]] * (packet[12:].decode() == camera)
    expect(f"{camera} is on air, so its lamp is told only red", f"{told}; alarms: {show.alarms()}", set(told) == {"red"})
finish()
