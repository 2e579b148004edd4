"""nmos.md: a request for another stream's address "is answered 400, with the cause, and changes nothing". While one twin is paused for a second, the other
confirms a connection. A request for the same address then comes to the paused twin, which judges it on waking, before it has asked the other. It answers
200, and the confirmed stream is switched off at both.

--enable asks only for `master_enable` of the same stream, which puts its old address back. --cancel cancels a scheduled activation, which is answered
200 and still made. --restart kills the twin and asks as soon as it listens again. --control asks a second after it is back."""
import signal
import sys
import threading
import time

from connectors_rig import CONTROL, NOW
from nmos_rig import ADDRESSES, Twins, after, both_to, ports_of
from rig import expect, finish, only
from twins_rig import TWIN

PORT, RESTART, CANCEL = ADDRESSES[0], "--restart" in sys.argv, "--cancel" in sys.argv
with Twins() as show:
    first, second, (sender, other) = show.up()
    wanted = ports_of(first, sender) if CANCEL else [PORT] * 2
    request = ((sender, {"activation": {"mode": None}}) if CANCEL else
               (sender, {"master_enable": True, **NOW}) if "--enable" in sys.argv else (other, both_to(PORT)))
    show.end(TWIN) if RESTART else show.send(signal.SIGSTOP, TWIN)
    time.sleep(0.3)
    first.must(sender, both_to(PORT, after(4) if CANCEL else NOW))
    if RESTART:
        show.start(TWIN)
        while not second.is_up() and not show.ended():
            time.sleep(0.005)
    else:
        threading.Timer(0.7, show.send, (signal.SIGCONT, TWIN)).start()
    time.sleep(1.7 if CONTROL else 0)
    status = second.patch(*request)[0]
    time.sleep(5)
    ports = [ports_of(twin, sender) for twin in (first, second)]
    expect(f"the stream is at {wanted}", f"{ports}, after the answer {status}; alarms {only(show.alarms(), 'nmos')}", ports == [wanted] * 2)
finish()
