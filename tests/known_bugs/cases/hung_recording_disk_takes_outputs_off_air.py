"""No disk holds up the air. While a recording's disk hangs, `apply --restart` takes every output of its receiver off the air.

A receiver restarts itself for such a version. It stops its outputs, and then waits without limit for the recorder, which cannot die
while it is inside a write. Nothing airs until the disk answers. The disk holds only recordings. It needs root, for a loop disk.
With --control the disk is healthy.
"""
import time

from feeds_rig import CONTROL, SIDECAR_PORT, LoopDisk, Numbered, Show, alarms, apply, metric
from rig import Monitor, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(folder, mtu):
    return whole_text([venue_keys([camera_keys(0)])], [hub_keys()], [output_keys()], delay_ms=400,
                      record=[{"sources": ["out0"], "folder": folder, "port": SIDECAR_PORT, "keep_free_gb": 0}]
                      ).replace("[network]\n", f"[network]\nmtu = {mtu}\n")


with LoopDisk() as disk, Show(text(disk.path, 1400)) as show, Monitor() as monitor, Numbered(0, 7):
    show.bring_up("v", *HUB)
    monitor.wait_on_air(20)
    if not wait_for(lambda: any(metric(show, "record_frames_total").values()), 10):
        give_up("nothing was recorded")
    with disk.hung(not CONTROL):
        time.sleep(4)
        print("before the apply:", list(alarms(show)))
        monitor.wait_on_air(20)
        status, said = apply(show, text(disk.path, 1300), "--restart")
        print(f"apply --restart ended with {status}: {said[-300:]}")
        time.sleep(12)
        monitor.seen()
        time.sleep(10)
        seen = monitor.seen()
        print("the receiver's last words:", show.log("h/receiver").splitlines()[-1])
    expect("the output is on air from 12 to 22 s after the apply", seen, len(seen.fresh) >= 250)
    print("on air once the disk answers:", bool(wait_for(lambda: monitor.seen().fresh, 15)))
finish()
