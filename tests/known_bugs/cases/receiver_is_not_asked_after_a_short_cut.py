"""nmos.md: "A receiver asks the show's other receivers before it accepts an address". The control network fails for a second, during one request. Two seconds after it is
back, the first receiver is asked for the second's address. It does not ask, answers 200, and the second's confirmed stream is switched off.
--control makes no request during the fault."""
import subprocess
import time

from connectors_rig import CONTROL, NMOS, nmos_keys, own_network, to_port
from nmos_rig import ADDRESSES, ByLabel, ports_of
from rig import MONITOR, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text


def rules(*lines):
    subprocess.run(["ip", "-batch", "-"], input="".join(f"rule {line}\n" for line in lines), text=True, check=True)


own_network("10.9.0.1")
NAMES, CUT = ["h/receiver", "h/receiver2"], f"pref 10 ipproto tcp sport {NMOS[1]} blackhole"
hub = {**hub_keys(), "receiver": [place(8 + number, **nmos_keys(number)) for number in (0, 1)]}
rtp = [{"to": f"10.9.0.1:{MONITOR + 2 * number}", "receiver": name, "sdp": f"{number}.sdp"} for number, name in enumerate(NAMES)]
rules("add pref 100 lookup local", "del pref 0")
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])) as show:
    show.bring_up("v", *HUB, NAMES[1])
    time.sleep(2)
    first, second = ByLabel(0), ByLabel(1)
    second.must("p/out0", to_port(ADDRESSES[0]))
    rules("add " + CUT)
    if not CONTROL:
        during = first.patch("p/out0", to_port(ADDRESSES[1]))
        expect("503 during the fault, since the second is silent", during, during[0] == 503 and NAMES[1] in str(during[1]))
    time.sleep(0.5)
    rules("del " + CUT)
    time.sleep(2)
    status = first.patch("p/out0", to_port(ADDRESSES[0]))[0]
    time.sleep(2)
    expect("400, and the second's stream stays", f"{status}, {ports_of(second, 'p/out0')}", status == 400)
finish()
