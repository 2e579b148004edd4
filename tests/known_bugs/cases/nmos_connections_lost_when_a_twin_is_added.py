"""A lone receiver's output has been moved by IS-05. The engineer gives the receiver a twin on air, by the steps of twin-receivers.md.
NMOS then needs a `from` on each leg, so the first leg is given the very address that it already sends from.

nmos.md: if a new show file adds a stream's other leg, the connection stays. --control has `from` in the first file too.
"""
import signal
import time

from connectors_rig import CONTROL, Nmos, count_in, nmos_keys, to_port
from rig import Camera, HOST, MONITOR, Monitor, at, camera_keys, expect, finish, give_up, only, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, ROUTERS, TWIN, Tap, hub_keys, venue_keys, whole_text


def text(twins):
    hub = hub_keys(twins=twins)
    for number, receiver in enumerate(hub["receiver"]):
        receiver.update(nmos_keys(number))
    rtp = {"to": at(MONITOR + 4), **({"from": HOST} if twins or CONTROL else {}),
           **({"twin": {"to": at(MONITOR + 6), "from": BLUE}} if twins else {})}
    return whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])


with Nodes(text(False)) as show, Monitor() as playout, Tap(MONITOR + 4) as old_place, Camera():
    show.bring_up("v", *HUB)
    receiver = Nmos("senders")
    id = receiver.ids()["p/out0"]
    receiver.must(id, to_port(MONITOR))
    playout.wait_on_air()
    print("before:", receiver.get(id, "active")["transport_params"][0])
    if show.check_change(text(True))[0]:
        give_up("check --from refuses the change")
    show.write(text(True))
    show.must("secrets", "show.toml")
    show.send(signal.SIGHUP, *ROUTERS)
    time.sleep(1)
    show.send(signal.SIGHUP, "v", "h/receiver", "h/desk")
    time.sleep(1)
    show.start(TWIN)
    time.sleep(4)
    playout.seen()
    strays = count_in(old_place, 3)
    seen = playout.seen()
    print(" after:", receiver.get(id, "active")["transport_params"][0], "NMOS alarms:", only(show.alarms(), "nmos"))
    expect("playout still gets the output", seen, seen.clean(3, 25))
    expect("nothing goes to the address that the stream was moved from", f"{strays} packets", not strays)
finish()
