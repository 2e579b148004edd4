"""A recording is untouched, and sound has its picture's instant. When a recorder of JPEG XS starts on an output that is on
air, its first frame lacks up to 9 ms of samples, and the rest are stamped as if nothing lacked. So ffmpeg gives all the sound of that file early by that much.

The recorder is started twelve times, by `apply`. With --control it starts once, with its receiver.
"""
import json
import random
import struct
import subprocess
import time
from pathlib import Path

from feeds_rig import CONTROL, SIDECAR_PORT, Show, apply
from rig import Camera, camera_keys, expect, finish, give_up, output_keys
from sound_rig import FRAME, STEREO, Microphone, noise, sound_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

JPEG_XS = "jpeg-xs 256x144 4:2:2 10-bit"


def payloads(_tag, index):
    """RFC 9134. The headers are true, and noise stands for the slices."""
    rest = struct.pack("!HH6B", 0xFF13, 8, 10, 0x11, 10, 0x21, 10, 0x21) + random.randbytes(20_000).replace(b"\xff", b"\0") + b"\xff\x11"
    stream = struct.pack("!5HI4H12x", 0xFF10, 0xFF50, 2, 0xFF12, 26, 34 + len(rest), 0, 0, 256, 144) + rest
    parts = [stream[start:start + 1300] for start in range(0, len(stream), 1300)]
    return [struct.pack("!I", 1 << 31 | (n == len(parts) - 1) << 29 | index % 32 << 22 | n) + part for n, part in enumerate(parts)]


def text(turn):
    return whole_text([venue_keys([camera_keys(0, JPEG_XS, sound=sound_keys())])], [hub_keys()],
                      [output_keys(0, JPEG_XS, sound={"format": STEREO})], delay_ms=400,
                      record=[{"sources": ["out0"], "folder": "disk", "port": SIDECAR_PORT, "keep_free_gb": turn / 1000}])


def early_by(file):
    """In ms, by the sound as ffmpeg decodes it, and by the times at which it says that sound and picture start."""
    starts = json.loads(subprocess.run([*"ffprobe -v quiet -show_streams -of json".split(), file], capture_output=True).stdout)["streams"]
    heard = subprocess.run(["ffmpeg", "-v", "quiet", "-i", file, *"-map 0:a -f s24be -".split()], capture_output=True).stdout
    first, table = int(file.stem.rsplit("_", 1)[1]) * FRAME + starts[1]["start_pts"] * 8 // 15 - starts[0]["start_pts"] * 8 // 15, noise()(0, 2 * 65521)
    for n in range(len(heard) // 6 - FRAME, 0, -FRAME):
        if (place := table.find(heard[6 * n:6 * n + 120])) >= 0:
            return round(((place // 6 - first - n + 30000) % 65521 - 30000) / 48, 1)


with Show(text(0)) as show, Camera(payloads=payloads), Microphone():
    show.bring_up("v", *HUB)
    time.sleep(4)
    for turn in range(1, 1 if CONTROL else 13):
        status, said = apply(show, text(turn))
        give_up(said) if status else time.sleep(2)
    show.end("h/receiver")
    leads = [lead for file in sorted(Path(show.folder, "disk/p/out0").iterdir()) if (lead := early_by(file)) is not None]
if not leads:
    give_up("no sound was recorded")
expect("in each file the sound is within 1 ms of its picture", leads, max(map(abs, leads)) <= 1)
finish()
