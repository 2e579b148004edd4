"""A recorder at twin receivers takes the first copy of each packet, so a leg that is only late must cost nothing.

The twin's link to the recorder's machine is congested, and its queue grows to over 1 s. The recorder's own leg is sound. The recording is
broken into many files, with pictures under wrong frame numbers. With --short it stays at 0.3 to 0.7 s, and the own receiver skips a frame
now and then: the recording then goes back 12 to 33 frames there, where it should repeat one.

With --control the link has no queue to speak of, and only loses packets. It needs root and `tc`, in a network namespace of its own.
"""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from connectors_rig import own_network
from feeds_rig import CONTROL, SIDECAR_PORT, Numbered, Show, metric, recorded
from rig import camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, PICTURE_LEGS, TWIN, hub_keys, legs, venue_keys, whole_text

os.environ["PATH"] += ":/usr/sbin"
own_network("192.0.2.1")
SHORT = "--short" in sys.argv
QUEUE_MS, MBPS = 10 if CONTROL else 300 if SHORT else 1500, 4
TEXT = whole_text([venue_keys([camera_keys(0)])], [hub_keys(True)], [output_keys(rtp=legs(PICTURE_LEGS))], delay_ms=400,
                  record=[{"sources": ["out0"], "folder": "disk", "port": SIDECAR_PORT, "keep_free_gb": 0, "file_minutes": 1440}])

with Show(TEXT) as show, Numbered(0, 7):
    show.bring_up("v", *HUB, TWIN)
    wait_for(lambda: sum(metric(show, "record_frames_total").values()) > 100, 15) or give_up("nothing is recorded")
    for words in ("qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:2 htb rate {MBPS}mbit quantum 1500",
                  f"qdisc add dev lo parent 1:2 bfifo limit {MBPS * 125 * QUEUE_MS}",
                  f"filter add dev lo parent 1: protocol ip u32 match ip dport {SIDECAR_PORT + 2} 0xffff flowid 1:2"):
        subprocess.run(["tc", *words.split()], check=True)
    # The queue fills. Then the link is only just too slow, and drops nothing.
    for second in range(16):
        subprocess.run(f"tc class change dev lo parent 1: classid 1:2 htb rate {7.75 if second > 2 else MBPS}mbit quantum 1500".split(), check=True)
        if second == 3 and not CONTROL:
            subprocess.run("tc qdisc change dev lo parent 1:2 bfifo limit 4000000".split(), check=True)
        time.sleep(1)
        if SHORT and second > 3:
            show.send(signal.SIGSTOP, "h/receiver"), time.sleep(0.04), show.send(signal.SIGCONT, "h/receiver")
    show.end("h/receiver", by=signal.SIGTERM)
    time.sleep(1)
    files = recorded(Path(show.folder, "disk/p/out0"))
offsets = [number - (first + n) % 2**32 for _, first, pictures in files for n, (tag, number) in enumerate(pictures) if tag == 7]
expect("one file", f"files of {[len(pictures) for *_, pictures in files]} frames", len(files) == 1)
expect("each picture is its frame's, or a repeat", f"off by {[each for each in offsets if not -6 < each <= 0]}", all(-6 < each <= 0 for each in offsets))
finish()
