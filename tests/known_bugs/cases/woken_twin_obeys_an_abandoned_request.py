"""nmos.md: of twins "use whichever is up", and "the later request stays". One twin is paused. The control system's request to it times out, so it
hangs up and turns to the other, which confirms a later connection. The first twin wakes, makes the abandoned request, and both legs
leave the confirmed address, with no alarm. --control sends the paused twin nothing."""
import contextlib
import json
import signal
import time
from urllib.request import ProxyHandler, Request, build_opener

from connectors_rig import CONTROL, count_in
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import at, expect, finish, only
from twins_rig import TWIN, Tap

ABANDONED, CONFIRMED = ADDRESSES[:2]
with Twins() as show, Tap(CONFIRMED) as tap:
    first, second, (sender, _) = show.up()
    show.send(signal.SIGSTOP, TWIN)
    if not CONTROL:
        url = f"http://{at(second.port)}/x-nmos/connection/v1.1/single/senders/{second.known[sender]}/staged"
        with contextlib.suppress(TimeoutError):  # The rig's own links end with a reset, as few clients' do.
            build_opener(ProxyHandler({})).open(Request(url, json.dumps(both_to(ABANDONED)).encode(), method="PATCH"), timeout=3)
    first.must(sender, both_to(CONFIRMED))
    time.sleep(2)
    show.send(signal.SIGCONT, TWIN)
    time.sleep(3)
    ports, packets = [ports_of(twin, sender) for twin in (first, second)], count_in(tap, 1)
    expect(f"both legs at {CONFIRMED}", f"{ports}, {packets} packets there, alarms {only(show.alarms(), 'nmos')}",
           ports == [[CONFIRMED] * 2] * 2 and packets)
finish()
