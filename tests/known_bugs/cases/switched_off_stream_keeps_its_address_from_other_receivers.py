"""nmos.md: "A stream that is switched off leaves its address free". One receiver's stream is switched off at the show file's address. Another receiver is refused that
address, since the first "already sends" there. --control has NMOS give the first its address."""
import time

from connectors_rig import CONTROL, nmos_keys, own_network, to_port
from nmos_rig import ADDRESSES, ByLabel
from rig import MONITOR, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text

own_network("10.9.0.1")
NAMES, PORT = ["h/receiver", "h/receiver2"], ADDRESSES[0] if CONTROL else MONITOR
hub = {**hub_keys(), "receiver": [place(8 + number, **nmos_keys(number)) for number in (0, 1)]}
rtp = [{"to": f"10.9.0.1:{MONITOR + 2 * number}", "receiver": name, "sdp": f"{number}.sdp"} for number, name in enumerate(NAMES)]
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])) as show:
    show.bring_up("v", *HUB, NAMES[1])
    time.sleep(2)
    ByLabel(0).must("p/out0", to_port(PORT, master_enable=False))
    time.sleep(1)
    answer = ByLabel(1).patch("p/out0", to_port(PORT))
    expect(200, answer, answer[0] == 200)
finish()
