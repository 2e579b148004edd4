"""A control system moves both legs of a twin receivers' sender, six times.

Both legs should move together, to within a few frames. --control sends each request to both twins.
"""
import math
import time

from connectors_rig import CONTROL, NOW, Nmos, nmos_keys
from rig import Camera, HOST, MONITOR, at, camera_keys, expect, finish, output_keys, tai
from sound_rig import BLUE
from twins_rig import HUB, Nodes, PICTURE_LEGS, Pair, TWIN, hub_keys, venue_keys, whole_text

hub = hub_keys(twins=True)
for number, receiver in enumerate(hub["receiver"]):
    receiver.update(nmos_keys(number))
output = output_keys(rtp={"to": at(MONITOR + 4), "from": HOST, "twin": {"to": at(MONITOR + 6), "from": BLUE}})
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output])) as show, Pair(PICTURE_LEGS) as pair, Camera():
    show.bring_up("v", *HUB, TWIN)
    time.sleep(3)
    twins, apart = [Nmos("senders", 0), Nmos("senders", 1)], []
    ids = [twin.ids()["p/out0"] for twin in twins]

    def move(ports):
        for twin, id in list(zip(twins, ids))[:2 if CONTROL else 1]:
            twin.must(id, {"transport_params": [{"destination_port": port} for port in ports], **NOW})

    for _ in range(6):
        start = tai()
        move(PICTURE_LEGS)
        time.sleep(1.04)
        firsts = [next((arrival for arrival, _ in tap.packets[:] if arrival > start), math.inf) for tap in pair.taps]
        apart.append(abs(firsts[0] - firsts[1]))
        move((MONITOR + 4, MONITOR + 6))
        time.sleep(1)
    expect("the legs mostly begin within 70 ms of each other", [f"{1000 * span:.0f} ms" for span in apart], sorted(apart)[3] < 0.07)
finish()
