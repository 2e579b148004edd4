"""Two receivers cannot reach each other's NMOS ports. A control system that reaches both asks each for the same address. The device must not get two streams.
With --control they reach each other."""
import socket
import subprocess
import time

import connectors_rig
from connectors_rig import CONTROL, NMOS, nmos_keys, own_network, to_port
from nmos_rig import ADDRESSES, ByLabel, ports_of
from rig import HOST, MONITOR, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text

own_network("10.9.0.1")
NAMES, CONTROLLER = ["h/receiver", "h/receiver2"], "127.0.0.2"
connectors_rig.connect = lambda port: socket.create_connection((HOST, port), 5, (CONTROLLER, 0))
rules = ["add pref 100 lookup local", "del pref 0", f"add pref 5 from {CONTROLLER} lookup local",
         *(f"add pref 10 ipproto tcp dport {port} blackhole" for port in ([] if CONTROL else NMOS[:2]))]
subprocess.run(["ip", "-batch", "-"], input="".join(f"rule {rule}\n" for rule in rules), text=True, check=True)

hub = {**hub_keys(), "receiver": [place(8 + number, **nmos_keys(number)) for number in (0, 1)]}
rtp = [{"to": f"10.9.0.1:{MONITOR + 2 * number}", "receiver": name, "sdp": f"{number}.sdp"} for number, name in enumerate(NAMES)]
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])) as show:
    show.bring_up("v", *HUB, NAMES[1])
    time.sleep(2)
    first, second = ByLabel(0), ByLabel(1)
    answers = [receiver.patch("p/out0", to_port(ADDRESSES[0]))[0] for receiver in (first, second)]
    time.sleep(3)
    ports = [ports_of(receiver, "p/out0") for receiver in (first, second)]
    wanted = [200, 400] if CONTROL else [503, 503]
    expect(f"{wanted}, and only a receiver that agreed sends to {ADDRESSES[0]}", f"{answers}, {ports}",
           answers == wanted and [each == ADDRESSES[:1] for each in ports] == [answer == 200 for answer in answers])
finish()
