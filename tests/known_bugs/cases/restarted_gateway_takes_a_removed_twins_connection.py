"""nmos.md: "Twin gateways are connected each on its own". Twins share a machine. NMOS connects g1 to a port of its own, and g2 stays at the file's, where the encoder
also sends. g1 is removed, and the show runs on from g2. At its next restart g2 takes over g1's connection, and the camera goes off air. --control connects nothing."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, Nmos, nmos_keys, own_network, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ports_of
from rig import CAMERA, Camera, Monitor, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, hub_keys, place, whole_text

own_network("192.0.2.1")
GROUP = "239.1.1.1"


def text(*numbers):
    return whole_text([{"name": "v", "camera": [camera_keys(rtp=f"{GROUP}:{CAMERA}", interface="plant0")],
                        "gateway": [place(n, name=f"g{n + 1}", **nmos_keys(n)) for n in numbers]}], [hub_keys()], [output_keys()])


with Show(text(0, 1)) as show, Monitor() as monitor, Camera(source="192.0.2.1") as camera:
    camera.to = GROUP, CAMERA
    show.bring_up("v/g1", "v/g2", *HUB)
    time.sleep(2)
    first, second = Nmos("receivers", 0), Nmos("receivers", 1)
    if not CONTROL:
        first.must(first.ids()["v/cam0"], to_port(ADDRESSES[0]))
    applied(show, text(1))
    show.write(text(1))
    time.sleep(3)
    show.nodes.pop("v/g1")
    monitor.wait_on_air()
    show.end("v/g2", by=signal.SIGTERM)
    show.start("v/g2")
    time.sleep(5)
    monitor.seen()
    time.sleep(2)
    seen, ports = monitor.seen(), ports_of(second, second.ids()["v/cam0"])
    expect(f"g2 stays at {CAMERA}, on air", f"{ports}, {seen}, alarms {only(show.alarms(), 'nmos')}", ports == [CAMERA] and len(seen.fresh) > 50)
finish()
