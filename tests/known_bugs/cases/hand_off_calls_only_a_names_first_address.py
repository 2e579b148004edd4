"""A taker's name has an IPv6 and an IPv4 address, and it listens on the second alone. The hand-off must reach it.

It needs root, for a list of hosts of its own. With --control the name has only the second.
"""
import os
import subprocess
import sys
import tempfile

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Show, alarms, metric, taker
from rig import HOST, Camera, at, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, venue_keys, whole_text

if "--own-mounts" not in sys.argv:
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        give_up("this needs a mount namespace")
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--own-mounts"])

HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://taker.test:{SRT_PORT}", "mbps": 1}
TEXT = whole_text([venue_keys([camera_keys()])], [hub_keys()], [output_keys(hand_off=[HAND_OFF])], delay_ms=400)
with tempfile.NamedTemporaryFile("w") as hosts, Show(TEXT) as show, Camera():
    print("" if CONTROL else "::1 taker.test", f"{HOST} taker.test", sep="\n", file=hosts, flush=True)
    if subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"]).returncode:
        give_up("this needs a list of hosts of its own")
    taker(show, f"srt://{at(SRT_PORT)}?mode=listener", "got")
    show.bring_up("v", *HUB)
    is_called = wait_for(lambda: any(metric(show, "hand_off_sent_bytes_total").values()), 20)
    expect("the call is made", alarms(show), is_called)
finish()
