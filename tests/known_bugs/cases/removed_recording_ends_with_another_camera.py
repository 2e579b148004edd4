"""A recording is its source, untouched. When `apply` takes a source out of `sources`, its last file ends with pictures of the
source that was listed after it, under its own name and frame numbers.

That source's streams move to the freed port at once, while the old recorder still listens there until the supervisor's next turn.
Each of eight rounds removes the first source and puts it back. With --control it is the last source that is removed.
"""
import time
from pathlib import Path

from feeds_rig import CONTROL, SIDECAR_PORT, Numbered, Show, apply, recorded
from rig import Monitor, camera_keys, expect, finish, give_up, output_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

BOTH, TAGS = ["v/cam0", "v/cam1"], {"v/cam0": 7, "v/cam1": 8}


def text(sources):
    return whole_text([venue_keys([camera_keys(0), camera_keys(1)])], [hub_keys()], [output_keys()], delay_ms=400,
                      record=[{"sources": sources, "folder": "disk", "port": SIDECAR_PORT, "keep_free_gb": 0}])


with Show(text(BOTH)) as show, Monitor() as monitor, Numbered(0, 7), Numbered(1, 8):
    show.bring_up("v", *HUB)
    monitor.wait_on_air(20)
    for sources in [BOTH[:1] if CONTROL else BOTH[1:], BOTH] * 8:
        time.sleep(2.1)
        status, said = apply(show, text(sources))
        if status:
            give_up(said)
    time.sleep(1)
    show.end("h/receiver")
    for source, tag in TAGS.items():
        files = recorded(Path(show.folder, "disk", source))
        if sum(each[0] == tag for _, _, pictures in files for each in pictures) < 200:
            give_up(f"{source} was not recorded")
        strays = {name: count for name, _, pictures in files if (count := sum(each[0] == 15 - tag for each in pictures))}
        expect(f"none of the {len(files)} files of {source} has a picture of the other camera", strays, not strays)
finish()
