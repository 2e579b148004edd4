"""Under `framelock up`, the disk of the nodes' homes hangs. One reload drops an idle camera and adds a venue.

The new gateway should start. --control leaves the disk sound. It needs root.
"""
import os
import subprocess

from connectors_rig import text_of
from operator_rig import Plant, place, show_text
from rig import expect, finish, wait_for
from store_rig import CONTROL, private_mounts, tool, unmount
from twins_rig import hub_keys

private_mounts()
with Plant(show_text()) as show:
    notes, image = show.path("stores", ".nodes"), show.path("disk")
    os.makedirs(notes, exist_ok=True)
    tool("truncate", "--size=16M", image)
    tool("mkfs.ext4", "-q", image)
    tool("mount", "-o", "loop", image, notes)
    try:
        show.up()
        show.wait_live()
        if not CONTROL:
            tool("fsfreeze", "--freeze", notes)
        show.write(text_of([{"name": "v", **place(0), "cameras": 3}, {"name": "w", **place(1), "cameras": 1}], [hub_keys()],
                           [{"name": "p", "carry": "all", "output": [{"name": "o", "initial": "v/cam1"}]}]))
        show.must("secrets", "show.toml")
        show.reload()
        has_started = wait_for(lambda: "w has started" in show.read("nodes.log"), 8)
        expect("the added gateway starts", has_started, has_started)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", notes], capture_output=True)
        unmount(notes)
finish()
