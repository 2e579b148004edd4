"""Any loss of a hand-off raises an alarm. Its line takes 80 ms each way and loses one packet in fifty, and the URL leaves `latency`
at its default. The taker's stream is full of holes, and the hand-off raises no alarm and counts no dropped packet.

SRT's taker gives a late packet up and confirms past it. The hand-off counts only those that it drops itself, after a second.
With --control the latency is a second, so that SRT mends every loss.
"""
import collections
import random
import select
import socket
import threading
import time
from pathlib import Path

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Show, alarms, metric, taker
from rig import HOST, Camera, at, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, venue_keys, whole_text

HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}" + "?latency=1000000" * CONTROL, "mbps": 1}
TEXT = whole_text([venue_keys([camera_keys(0)])], [hub_keys()], [output_keys(hand_off=[HAND_OFF])], delay_ms=400)
loss = 0


def line():
    """Carries packets between the hand-off and the taker, for two minutes."""
    near, far, caller, end = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), None, time.monotonic() + 120
    near.bind((HOST, SRT_PORT))
    far.bind((HOST, SRT_PORT + 2))
    on_the_way = collections.deque()
    while time.monotonic() < end:
        for each in select.select([near, far], [], [], 0.002)[0]:
            packet, sender = each.recvfrom(2048)
            caller = sender if each is near else caller
            if random.random() >= loss:
                on_the_way.append((time.monotonic() + 0.08, packet, *((far, (HOST, SRT_PORT + 1)) if each is near else (near, caller))))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            _, packet, way, to = on_the_way.popleft()
            way.sendto(packet, to)


def holes(stream):
    """By the transport stream's own counters."""
    last, count = {}, 0
    for place in range(0, len(stream) - 187, 188):
        pid, number = (stream[place + 1] & 31) << 8 | stream[place + 2], stream[place + 3] & 15
        if stream[place + 3] & 0x10:
            count += number != (last.get(pid, number - 1) + 1) % 16
            last[pid] = number
    return count


threading.Thread(target=line, daemon=True).start()
with Show(TEXT) as show, Camera():
    far_end = taker(show, f"srt://{at(SRT_PORT + 1)}?mode=listener", "got")
    show.bring_up("v", *HUB)
    if not wait_for(lambda: any(metric(show, "hand_off_sent_bytes_total").values()), 20):
        give_up("the call was not made")
    time.sleep(3)
    wait_for(lambda: not any("p/out0/web" in key for key in alarms(show)), 20)
    logged, loss = len(show.log("h/receiver")), 0.02
    time.sleep(20)
    told = [each[26:] for each in show.log("h/receiver")[logged:].splitlines() if "alarm hand_off" in each and "hand_off_input" not in each]
    counts = {name: metric(show, f"hand_off_{name}_packets_total")["p/out0/web"] for name in ("resent", "dropped")}
    far_end.terminate()
    far_end.wait()
    got = Path(show.folder, "got").read_bytes()
if len(got) < 100000:
    give_up("too little came")
expect("the taker loses nothing, or an alarm is raised", f"{holes(got)} holes in its stream, packets {counts}, alarms {told}", holes(got) <= 2 or told)
finish()
