"""nmos.md: a connection outlasts a new show file. A venue gains a gateway's table, its camera is connected again, and the file is rolled back.
The venue's node must have the later connection, and not its own old one. --control connects nothing in between."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ports_of
from rig import camera_keys, expect, finish, output_keys
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text

PLAIN, TABLE = (whole_text([venue], [hub_keys()], [output_keys()]) for venue in (
    venue_keys([camera_keys()], **nmos_keys()), {"name": "v", "camera": [camera_keys()], "gateway": [place(0, **nmos_keys())]}))


def connect(port):
    gateway = Nmos("receivers")
    gateway.must(gateway.ids()["v/cam0"], to_port(port))


def replace(old, new, text):
    show.check_change(text)
    show.must("secrets", "new.toml")
    show.end(old, by=signal.SIGTERM)
    applied(show, text, "--restart")
    show.write(text)
    show.start(new)
    time.sleep(6)


with Show(PLAIN) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    connect(ADDRESSES[0])
    replace("v", "v/g1", TABLE)
    last = ADDRESSES[0 if CONTROL else 1]
    if not CONTROL:
        connect(last)
    replace("v/g1", "v", PLAIN)
    gateway = Nmos("receivers")
    ports = ports_of(gateway, gateway.ids()["v/cam0"])
    expect([last], ports, ports == [last])
finish()
