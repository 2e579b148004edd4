"""A camera that counts as lost is back within two frames of its recovery.

A venue's 24 cameras of 1080p JPEG have `watch.fallback`, and all are a noisy black, as before a match. The one on air gets its picture
back, ten times. Each time it is held back for longer than two frames. It needs ffmpeg, to make the two pictures.

With --control the other 23 have a picture.
"""
import socket
import statistics
import struct
import subprocess
import time

from essence_rig import (BASE, CONTROL, DEVICES, INPUTS, Helper, Monitors, Show, conclude, give_up, host, now_frame, plain_show,
                         rtp, tai, venue)

FORMAT, CAMERAS, UDP_SEGMENT = "jpeg 1920x1080", 24, 103


def payloads(colour):
    file = subprocess.run(f"ffmpeg -v error -f lavfi -i color={colour}:s=1920x1080,noise=c0s=11 -frames:v 1 -c:v mjpeg -q:v 7 -huffman default "
                          "-pix_fmt yuvj420p -f mjpeg -".split(), capture_output=True, check=True).stdout
    tables, start = file[file.index(b"\xff\xdb") + 5:][:64], file.index(b"\xff\xda")
    data = struct.pack("!HH", 0, 128) + 2 * tables + file[start + 2 + int.from_bytes(file[start + 2:start + 4], "big"):]
    return [struct.pack("!IBBBB", max(0, at - 132), 1, 255, 240, 135) + data[at:at + 1400] for at in range(0, len(data), 1400)]


class Cameras(Helper):
    """The first is black for 150 frames of every 200, once it is told when to begin."""

    def loop(self, pipe):
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        out.bind((DEVICES, BASE + 99))
        out.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1420)
        frame, begins, sequences = now_frame() + 2, None, [0] * CAMERAS
        while True:
            if pipe.poll(max(0, frame / 50 + 0.002 - tai())):
                pipe.send(begins := pipe.recv()[0])
                continue
            for number in range(CAMERAS):
                is_black = begins and frame >= begins and (not CONTROL if number else (frame - begins) % 200 < 150)
                parts = BLACK if is_black else GREY
                packets = [rtp(part, sequences[number] + n, frame * 1800, number + 1, n == len(parts), 26)
                           for n, part in enumerate(parts, 1)]
                for first in range(0, len(packets), 40):
                    out.sendto(b"".join(packets[first:first + 40]), (host("v"), INPUTS + number))
                sequences[number] += len(parts)
            frame += 1


BLACK, GREY, monitors = payloads("0x0c0c0c"), payloads("gray"), Monitors()
KEYS = plain_show([venue("v", [{"name": f"cam{n}", "rtp": f"{host('v')}:{INPUTS + n}", "format": FORMAT} for n in range(CAMERAS)],
                         watch={"black_ms": 1000, "frozen_ms": 0, "fallback": True})],
                  [{"name": "out", "format": FORMAT, "initial": "v/cam0", "rtp": {"to": monitors.to("out")}}], video={"mbps": 40})

with Cameras() as cameras, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out")
    begins = cameras.call(now_frame() + 25)
    recoveries = [begins + 200 * n + 150 for n in range(10)]
    while now_frame() < recoveries[-1] + 75:
        time.sleep(1)
        monitors.collect()
    repeats = {each.frame: each.repeat for each in monitors.pictures("out")}
    if not all(repeats.get(frame - 5, True) and not repeats.get(frame + 45, True) for frame in recoveries):
        give_up("the camera was not lost and found each time")
    waits = [next(n for n in range(46) if not repeats.get(frame + n, True)) for frame in recoveries]
    conclude(statistics.median(waits) <= 2, f"frames from each recovery until the camera aired: {waits}")
