"""Either leg may fail, or lose packets, at no cost, with legs up to 50 ms apart. A raw camera of 108,000 packets a second, which is what
1080i25 has, comes on two legs 45 ms apart. The gateway never finds that they are one encoder. The late leg mends nothing, and when the
early leg fails, the camera is lost until it returns.

The picture is narrow, to keep the load small: 1080 lines of two packets each. --hd sends true 1280x720, off air.
--named gives both legs a `sender`. $SKEW is in seconds. With --control the legs are 10 ms apart.
"""
import multiprocessing
import itertools
import os
import random
import socket
import struct
import sys
import time

from connect_rig import total
from feeds_rig import CONTROL, Show, alarms
from rig import BASE, CAMERA, HOST, at, camera_keys, expect, finish, output_keys, tai
from sound_rig import BLUE, control, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text

IS_HD = "--hd" in sys.argv
WIDTH, LINES = (1280, 720) if IS_HD else (256, 1080)
SKEW = 0.010 if CONTROL else float(os.environ.get("SKEW", 0.045))
FORMAT, BATCH, LOSSY = f"raw {WIDTH}x{LINES} 4:2:2 8-bit", 40, 2


def send(leg, is_up):
    """One leg, in a process of its own. Packets follow from the frame's number, so both legs have the same."""
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind(((HOST, BLUE)[leg], BASE + 90 + leg))
    link.setsockopt(socket.SOL_UDP, 103, 20 + WIDTH)  # UDP_SEGMENT
    bodies = [struct.pack("!4H", 0, WIDTH, n // 2, n % 2 * WIDTH // 2) + random.Random(n).randbytes(WIDTH) for n in range(2 * LINES)]
    head, count = struct.Struct("!BBHII").pack, len(bodies)
    for frame in itertools.count(int(tai() * 50) + 5):
        for first in range(0, count, BATCH):
            time.sleep(max(0, frame / 50 + 0.001 + 0.018 * first / count + leg * SKEW - tai()))
            if is_up.value == 1 or (is_up.value == LOSSY and (first != 400 or frame % 5)):
                link.sendto(b"".join([head(0x80, 96 | (n == count - 1) << 7, frame * count + n & 0xFFFF, frame * 1800 & 0xFFFFFFFF, 77) + bodies[n]
                                      for n in range(first, first + BATCH)]), (HOST, CAMERA + leg))


ups = [multiprocessing.RawValue("b", 1) for _ in range(2)]
for leg in range(2):
    multiprocessing.Process(target=send, args=(leg, ups[leg]), daemon=True).start()
camera = {"name": "cam0", "format": FORMAT, **two_legs(CAMERA, "--named" in sys.argv)}
output = output_keys(1) if IS_HD else {"name": "out0", "initial": "v/cam0", "format": FORMAT}
with Show(whole_text([venue_keys([camera] + [{**camera_keys(1), "rtp": at(CAMERA + 5)}] * IS_HD)], [hub_keys()], [output], delay_ms=400)) as show:
    def frames_in(seconds):
        before = total(show, "rtp_in_frames_total")
        time.sleep(seconds)
        return int(total(show, "rtp_in_frames_total") - before)

    def told():
        return f"air: {show.output()['air']}; " + "; ".join(text for kind, text in alarms(show).items() if kind.startswith("rtp_") and "cam0" in kind)

    show.bring_up("v", *HUB)
    time.sleep(3)
    count = frames_in(5)
    control("frames in 5 s, on both legs", f"{count}; {told()}", count >= 225)
    expect("the legs are one sender", standing := sorted(alarms(show)), "rtp_two_senders v/cam0" not in standing)
    ups[0].value = LOSSY
    count = frames_in(5)
    expect("250 frames in 5 s, while one in five has a hole on the early leg", count, count >= 230)
    ups[0].value = 0
    time.sleep(1)
    count = frames_in(5)
    expect("250 frames in 5 s, on the late leg alone", f"{count}; {told()}", count >= 200)
finish()
