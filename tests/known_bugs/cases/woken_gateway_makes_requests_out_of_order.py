"""A gateway is paused. A control system connects an input, gives up after 2 s, and a second later asks for another address, on a link that it had open. The gateway
wakes and confirms that. It then makes the older request. The camera leaves the confirmed address, with no alarm. --control leaves out the older request."""
import contextlib
import http.client
import json
import signal
import time

from connectors_rig import CONTROL, Nmos, nmos_keys, to_port
from nmos_rig import ADDRESSES, ports_of
from rig import HOST, camera_keys, expect, finish, only, output_keys
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

ABANDONED, CONFIRMED = ADDRESSES[:2]
with Nodes(whole_text([venue_keys([camera_keys()], **nmos_keys())], [hub_keys()], [output_keys()])) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    gateway = Nmos("receivers")
    camera = gateway.ids()["v/cam0"]
    path = f"/x-nmos/connection/v1.1/single/receivers/{camera}/staged"
    kept, fresh = (http.client.HTTPConnection(HOST, gateway.port, timeout=2) for _ in range(2))
    kept.request("GET", path)
    kept.getresponse().read()
    show.send(signal.SIGSTOP, "v")
    time.sleep(0.1)
    if not CONTROL:
        with contextlib.suppress(TimeoutError), contextlib.closing(fresh):
            fresh.request("PATCH", path, json.dumps(to_port(ABANDONED)))
            fresh.getresponse()
    time.sleep(1)
    kept.request("PATCH", path, json.dumps(to_port(CONFIRMED)))
    show.send(signal.SIGCONT, "v")
    control("the later request is confirmed", "", kept.getresponse().status == 200)
    time.sleep(2)
    ports = ports_of(gateway, camera)
    expect([CONFIRMED], f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == [CONFIRMED])
finish()
