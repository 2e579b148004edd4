"""nmos.md: a gateway takes no connection from its twin. Here it never learns that it had one: g2 is down while g1 is added on its machine, connected and removed.
It must then start at the show file's address. --control connects nothing."""
import signal

from connect_rig import applied
from connectors_rig import CONTROL, Nmos, nmos_keys, own_network, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ports_of
from rig import CAMERA, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, place, whole_text

own_network("192.0.2.1")


def text(*numbers):
    return whole_text([{"name": "v", "camera": [camera_keys(rtp=f"239.1.1.1:{CAMERA}", interface="plant0")],
                        "gateway": [place(n, name=f"g{n + 1}", **nmos_keys(n)) for n in numbers]}], [hub_keys()], [output_keys()])


def started(number):
    show.start(f"v/g{number + 1}")
    gateway = Nmos("receivers", number)
    return gateway if wait_for(gateway.is_up, 20) else give_up("NMOS did not come up")


def change_to(*numbers):
    show.check_change(text(*numbers))
    show.must("secrets", "new.toml")
    applied(show, text(*numbers))
    show.write(text(*numbers))


with Show(text(1)) as show:
    show.bring_up("v/g2", *HUB)
    show.end("v/g2", by=signal.SIGTERM)
    change_to(0, 1)
    first = started(0)
    if not CONTROL:
        first.must(first.ids()["v/cam0"], to_port(ADDRESSES[0]))
    show.end("v/g1", by=signal.SIGTERM)
    change_to(1)
    second = started(1)
    ports = ports_of(second, second.ids()["v/cam0"])
    expect(f"g2 is at {CAMERA}", ports, ports == [CAMERA])
finish()
