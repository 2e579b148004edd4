"""nmos.md: a scheduled activation "is judged when it is asked for, and again at its time". One of three receivers is slow to answer. A stream of the second leaves an
address, and one of the first is then scheduled to take it in 0.6 s. That is accepted, and often never made: it is judged by what the second said before it left.
--control has the third answer at once."""
import signal
import threading
import time

from connectors_rig import CONTROL, nmos_keys, own_network, to_port
from nmos_rig import ADDRESSES, ByLabel, ports_of
from rig import MONITOR, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, hub_keys, place, venue_keys, whole_text

NAMES, SOON = ["h/receiver", "h/receiver2", "h/receiver3"], {"mode": "activate_scheduled_relative", "requested_time": "0:600000000"}
SHARED, FIRSTS, SECONDS = *ADDRESSES[:2], MONITOR + 2  # The last is the show file's, for which nobody is asked.


def to(port, **more):
    return {**to_port(port, **more), "transport_params": [{"destination_ip": "10.9.0.1", "destination_port": port}]}


own_network("10.9.0.1")
hub = {**hub_keys(), "receiver": [place(where, **nmos_keys(number)) for number, where in enumerate((8, 9, 1))]}
rtp = [{"to": f"10.9.0.1:{MONITOR + 2 * number}", "receiver": name, "sdp": f"{number}.sdp"} for number, name in enumerate(NAMES)]
with Nodes(whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])) as show:
    show.bring_up("v", *HUB, *NAMES[1:])
    first, second, unmade = ByLabel(0), ByLabel(1), []
    time.sleep(2)
    for turn in range(12):
        first.must("p/out0", to(FIRSTS))
        second.must("p/out0", to(SHARED))
        time.sleep(1 + turn / 13)
        if not CONTROL:
            show.send(signal.SIGSTOP, NAMES[2])
        time.sleep(0.3)
        second.must("p/out0", to(SECONDS))
        threading.Timer(0.1, show.send, (signal.SIGCONT, NAMES[2])).start()
        first.must("p/out0", to(SHARED, activation=SOON))
        time.sleep(1.2)
        if ports_of(first, "p/out0") != [SHARED]:
            unmade.append(only(show.alarms(), "nmos"))
    expect("each of 12 is made", f"{len(unmade)} not made {unmade[:1]}", not unmade)
finish()
