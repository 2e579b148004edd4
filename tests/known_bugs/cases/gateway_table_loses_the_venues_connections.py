"""nmos.md: a connection outlasts a new show file. A venue's address and `nmos` are moved into a gateway's table, which twin-gateways.md gives as the way to gain a twin.
The same machine, on the same store, then listens at the file's address for the camera, with no alarm. --control applies a file with another camera."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ports_of
from rig import camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text


def text(venue):
    return whole_text([venue], [hub_keys()], [output_keys()])


with Show(text(venue_keys([camera_keys()], **nmos_keys()))) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    gateway = Nmos("receivers")
    gateway.must(gateway.ids()["v/cam0"], to_port(ADDRESSES[0]))
    new = text(venue_keys([camera_keys(), camera_keys(1)], **nmos_keys()) if CONTROL else
               {"name": "v", "camera": [camera_keys()], "gateway": [place(0, **nmos_keys())]})
    show.check_change(new)
    show.must("secrets", "new.toml")
    show.end("v", by=signal.SIGTERM)
    applied(show, new, "--restart")
    show.write(new)
    show.start("v" if CONTROL else "v/g1")
    time.sleep(6)
    ports = ports_of(gateway, gateway.ids()["v/cam0"])
    expect(ADDRESSES[:1], f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == ADDRESSES[:1])
finish()
