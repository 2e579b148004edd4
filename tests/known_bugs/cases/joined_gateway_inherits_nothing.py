"""nmos.md: if a file replaces a gateway, "the new one takes the connections that the old one left in its `stores`". deploying.md has each new node `join`. `join` saves the
identity record, whose date `inherit_connections` takes for the node's last start, so the old file is too old. The camera goes to the file's address, with no alarm.
--control starts the new gateway without `join`."""
import glob
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ports_of
from rig import BASE, at, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text

PLAIN, TABLE = (whole_text([venue], [hub_keys()], [output_keys()]) for venue in (
    venue_keys([camera_keys()], **nmos_keys()), {"name": "v", "camera": [camera_keys()], "gateway": [place(0, **nmos_keys())]}))
with Show(PLAIN) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    gateway = Nmos("receivers")
    gateway.must(gateway.ids()["v/cam0"], to_port(ADDRESSES[0]))
    show.check_change(TABLE)
    show.must("secrets", "new.toml")
    show.end("v", by=signal.SIGTERM)
    applied(show, TABLE, "--restart")
    show.write(TABLE)
    time.sleep(3)
    if not CONTROL:
        bundle, = glob.glob(show.folder + "/secrets/**/*g1*", recursive=True)
        show.must("join", at(BASE + 24), bundle, "--show", "show.toml")
    show.start("v/g1")
    time.sleep(5)
    ports = ports_of(gateway, gateway.ids()["v/cam0"])
    expect(ADDRESSES[:1], f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == ADDRESSES[:1])
finish()
