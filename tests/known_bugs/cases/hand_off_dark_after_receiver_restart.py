"""A JPEG output is handed on as SRT. Its frames vary in size, as any real camera's do. The receiver is restarted, as for an upgrade.

deploying.md: a receiver with no twin is off air for a moment, and the hand-off goes on sending H.264.
--control has frames of one size.
"""
import signal
import struct
import time

from connectors_rig import CONTROL, FarEnd, SRT, hand_off, handed_output, needs_ffmpeg
from rig import Camera, JPEG, at, camera_keys, expect, finish, jpeg_scan, tai
from sound_rig import Microphone, control, sound_keys, tone
from twins_rig import Nodes, ROUTERS, hub_keys, venue_keys, whole_text

needs_ffmpeg()
WATCH = 25
extra = {"bytes": 2500}


def payloads(tag, index):
    """rig.py's picture, with bytes after its last block to give it a size."""
    scan = jpeg_scan(tag, index) + bytes(extra["bytes"]) + b"\xff\xd9"
    tables = struct.pack("!HH", 0, 128) + bytes([16]) * 128
    return [struct.pack("!IBBBB", offset, 1, 255, 32, 18) + (b"" if offset else tables) + scan[offset:offset + 1200]
            for offset in range(0, len(scan), 1200)]


def restart_receiver():
    show.end("h/receiver", by=signal.SIGTERM)
    show.start("h/receiver")


text = whole_text([venue_keys([camera_keys(format=JPEG, sound=sound_keys())])], [hub_keys()], [handed_output(JPEG)])
with Nodes(text) as show, Camera(payloads=payloads, kind=26), Microphone(tone(), samples=240):
    show.bring_up("v", *ROUTERS, "h/desk")
    time.sleep(2)
    show.start("h/receiver")
    time.sleep(3)
    with (FarEnd(f"srt://{at(SRT)}?mode=listener&latency=200000") as taker,
          hand_off(show, f"srt://{at(SRT)}?latency=200000") as unit):
        extra["bytes"] = 2500 if CONTROL else 9500  # A busier picture.
        time.sleep(14)
        extra["bytes"] = 2500
        time.sleep(1)
        before = taker.per_second(0, tai() - 5, tai())
        control("pictures a second at the taker before the restart", before, min(before) > 20)
        restarted = tai()
        restart_receiver()
        time.sleep(WATCH)
        counts = taker.per_second(0, restarted, restarted + WATCH)
        print(f"ffmpeg was started {unit.starts} times; alarms: {sorted(show.alarms())}")
        expect("the taker lacks pictures for 6 s at most", counts, sum(count < 10 for count in counts) <= 6)
finish()
