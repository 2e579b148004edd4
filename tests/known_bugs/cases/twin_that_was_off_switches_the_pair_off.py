"""nmos.md: if a file "adds or removes its other leg", a stream's connection stays. One receiver sends an output to an address that NMOS has given it, and then
a second's sender is switched off. They are made twins, by the steps of twin-receivers.md. Both legs go off, with no alarm.
--control switches the second off first."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, count_in, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ByLabel, ports_of
from rig import HOST, MONITOR, at, camera_keys, expect, finish, only, output_keys
from sound_rig import BLUE, control
from twins_rig import HUB, TWIN, Tap, hub_keys, place, venue_keys, whole_text


def text(twins):
    first, second = {"to": at(MONITOR), "from": HOST}, {"to": at(MONITOR + 2), "from": BLUE}
    rtp = {**first, "twin": second} if twins else [{**first, "receiver": "h/receiver"}, {**second, "receiver": TWIN, "sdp": "second.sdp"}]
    hub = {**hub_keys(), "receiver": [place(8, **nmos_keys(0)), place(9, **nmos_keys(1), **({"twin_of": "receiver"} if twins else {}))]}
    return whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])


with Show(text(False)) as show, Tap(ADDRESSES[0]) as tap:
    home = show.own_folder(TWIN)
    show.bring_up("v", *HUB, TWIN)
    time.sleep(2)
    for number in (1, 0) if CONTROL else (0, 1):
        ByLabel(number).must("p/out0", to_port(ADDRESSES[number], master_enable=number == 0))
    control("the first receiver's stream has moved", "", count_in(tap, 2))
    show.check_change(text(True))
    show.must("secrets", "new.toml")
    show.end(TWIN, by=signal.SIGTERM)
    applied(show, text(True), "--restart")
    joined = show.spawn([show.binary, "join", place(4)["address"], "secrets/h/receiver2.bundle"], "join.log", home).wait(20)
    control("the second joins again", show.read("join.log").strip(), joined == 0)
    show.start(TWIN)
    time.sleep(8)
    control("it runs", "", not show.ended())
    ports, packets = ports_of(ByLabel(0), "p/out0"), count_in(tap, 1)
    expect(f"the first leg stays at {ADDRESSES[0]}", f"{ports}, {packets} packets there, alarms {only(show.alarms(), 'nmos')}", packets)
finish()
