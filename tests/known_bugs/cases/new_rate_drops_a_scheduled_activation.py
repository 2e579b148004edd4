"""nmos.md: a scheduled activation "outlasts a restart, a power cut and a new show file". A sender's move is scheduled, and a file changes `fps`. The move is never
made, and no alarm tells of it. --control restarts the receiver at the old rate."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ByLabel, after, ports_of
from rig import camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text


def text(fps):
    return whole_text([venue_keys([camera_keys()])], [{**hub_keys(), "receiver": place(8, **nmos_keys())}], [output_keys()], fps=fps)


with Show(text("50")) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    ByLabel(0).must("p/out0", to_port(ADDRESSES[0], **after(20)))
    due = time.monotonic() + 20
    if CONTROL:
        show.end("h/receiver", by=signal.SIGTERM)
        show.start("h/receiver")
    else:
        applied(show, text("25"), "--restart")
    time.sleep(due + 3 - time.monotonic())
    ports = ports_of(ByLabel(0), "p/out0")
    expect(ADDRESSES[:1], f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == ADDRESSES[:1])
finish()
