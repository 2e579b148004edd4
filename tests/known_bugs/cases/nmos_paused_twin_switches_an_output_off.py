"""Twin receivers. p/out0 is booked by IS-05 for a decoder. The second twin stops for 0.8 s across that moment. Just before it, the
control system connects p/out1 to the decoder at the first twin, which therefore refuses the booking when it falls due.

One twin's pause costs the merged stream nothing (T5, N6): p/out0 should stay where it was. With --control the twin does not stop.
"""
import signal
import time

from connectors_rig import CONTROL, NOW, Nmos, nmos_keys
from rig import HOST, MONITOR, Camera, at, camera_keys, expect, finish, give_up, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, TWIN, Tap, hub_keys, venue_keys, whole_text

DECODER = MONITOR + 8
hub = hub_keys(twins=True)
for number, receiver in enumerate(hub["receiver"]):
    receiver.update(nmos_keys(number))
outputs = [output_keys(n, initial="v/cam0", rtp={"to": at(MONITOR + 2 * n), "from": HOST, "twin": {"to": at(MONITOR + 2 * n + 1), "from": BLUE}})
           for n in (0, 1)]
TO_DECODER = {"transport_params": [{"destination_port": DECODER}, {"destination_port": DECODER + 1}]}


def state(node, label):
    active = node.get(node.ids()[label], "active")
    return active["master_enable"], [(leg["destination_port"], leg["rtp_enabled"]) for leg in active["transport_params"]]


with Nodes(whole_text([venue_keys([camera_keys()])], [hub], outputs)) as show, Tap(MONITOR) as red, Tap(MONITOR + 1) as blue, Camera():
    show.bring_up("v", *HUB, TWIN)
    time.sleep(2)
    first, second = Nmos("senders", 0), Nmos("senders", 1)
    ids = first.ids()
    first.must(ids["p/out0"], {**TO_DECODER, "activation": {"mode": "activate_scheduled_relative", "requested_time": "2:0"}})
    due = time.monotonic() + 2
    time.sleep(1.4)
    if not red.packets or not blue.packets:
        give_up("p/out0 is not on air")
    CONTROL or show.send(signal.SIGSTOP, TWIN)
    first.must(ids["p/out1"], {**TO_DECODER, **NOW})
    time.sleep(max(0, due + 0.2 - time.monotonic()))
    CONTROL or show.send(signal.SIGCONT, TWIN)
    time.sleep(4)
    print("alarms:", [(alarm["node"], alarm["text"]) for alarm in show.all_alarms() if alarm["kind"].startswith("nmos")])
    for label in ("p/out0", "p/out1"):
        print(label, [state(node, label) for node in (first, second)])
    before = len(red.packets), len(blue.packets)
    time.sleep(1)
    counts = len(red.packets) - before[0], len(blue.packets) - before[1]
    expect("p/out0 still goes to its old destination", f"{counts} packets a second on its legs", all(counts))
finish()
