"""A receiver may be given a twin on air, and lose it again. Neither may end its hand-off's call, or restart its recorder.

With --control the same file is applied with another comment.
"""
import os
import time

from connect_rig import applied
from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Show, alarms, children, metric, taker
from rig import BASE, RAW, Camera, at, camera_keys, expect, finish, wait_for
from sound_rig import BLUE
from twins_rig import HUB, TWIN, hub_keys, venue_keys, whole_text

HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}


def text(twins):
    hub = hub_keys(twins and not CONTROL)
    hub["receiver"][0]["address"] = f"{BLUE}:{BASE + 48}"
    return f"# {twins}\n" + whole_text(
        [venue_keys([camera_keys()])], [hub], [{"name": "out0", "format": RAW, "initial": "v/cam0", "hand_off": [HAND_OFF]}], delay_ms=400,
        record=[{"sources": ["out0"], "folder": "disk", "port": SIDECAR_PORT + 4, "keep_free_gb": 0}])


def progress(show):
    return os.path.getsize(show.folder + "/got"), sum(metric(show, "record_frames_total").values())


with Show(text(False)) as show, Camera():
    show.bring_up("v", *HUB)
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    taker(show, f"srt://{at(SRT_PORT)}", "got")
    wait_for(lambda: os.path.exists(show.folder + "/got"), 10)
    sidecars = children(show.nodes["h/receiver"].pid)
    for twins in (True, False):
        with open(show.folder + "/new.toml", "w") as file:
            file.write(text(twins))
        show.must("secrets", "new.toml")
        applied(show, text(twins))
        if twins and not CONTROL:
            show.write(text(twins))
            show.start(TWIN)
        time.sleep(4)
        before = progress(show)
        expect(f"{'with' if twins else 'without'} a twin, the call and the recording go on", alarms(show),
               wait_for(lambda: all(now > then for now, then in zip(progress(show), before)), 5))
        expect("by the same processes", "", children(show.nodes["h/receiver"].pid) == sidecars)
finish()
