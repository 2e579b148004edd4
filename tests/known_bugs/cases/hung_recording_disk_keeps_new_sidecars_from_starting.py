"""A hand-off is added with no effect from the others, and one that is dead raises an alarm. A recording's disk hangs, so
the engineer applies a file that records to a good disk instead. From then on that receiver starts no sidecar at all: neither
the new recorder, nor a hand-off that is added later. No alarm says so, and the alarm about the disk ends. It needs root, for a loop disk.

The new recorder is given ports of its own. With --control the first disk is healthy.
"""
import time
from pathlib import Path

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, LoopDisk, Numbered, Show, alarms, apply, metric, taker
from rig import Monitor, at, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, venue_keys, whole_text

HAND_OFF = {"name": "web", "port": SIDECAR_PORT + 8, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}


def text(folder, port, hand_offs=()):
    return whole_text([venue_keys([camera_keys(0)])], [hub_keys()], [output_keys(hand_off=list(hand_offs))], delay_ms=400,
                      record=[{"sources": ["out0"], "folder": folder, "port": port, "keep_free_gb": 0}])


with LoopDisk() as disk, Show(text(disk.path, SIDECAR_PORT)) as show, Monitor() as monitor, Numbered(0, 7):
    show.bring_up("v", *HUB)
    monitor.wait_on_air(20)
    if not wait_for(lambda: any(metric(show, "record_frames_total").values()), 10):
        give_up("nothing was recorded")
    with disk.hung(not CONTROL):
        time.sleep(4)
        print("before the apply:", list(alarms(show)))
        for hand_offs in ([], [HAND_OFF]):
            status, said = apply(show, text("good", SIDECAR_PORT + 4, hand_offs))
            give_up(said) if status else print(said.splitlines()[-1])
            time.sleep(10)
        far = taker(show, f"srt://{at(SRT_PORT)}", "got")
        time.sleep(8)
        print("28 s after the first apply:", list(alarms(show)))
        size = lambda pattern: sum(file.stat().st_size for file in Path(show.folder).glob(pattern))
        expect("the good disk has a recording", f"{size('good/p/out0/*')} bytes", size("good/p/out0/*") > 100000)
        expect("the new hand-off's taker gets a stream", f"{size('got')} bytes", size("got") > 10000)
finish()
