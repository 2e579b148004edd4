"""nmos.md: a silent receiver is passed over in half a second. One twin is silent, as a dead machine is, and the other is held up for 0.6 s.
A control system connects p/out1 about twice a second. For as long as it does, p/out0 is not sent, and no alarm says so.
With --staged it activates nothing. --control only reads p/out1."""
import signal
import sys
import time

from connectors_rig import CONTROL, NOW, count_in
from nmos_rig import ADDRESSES, Twins, both_to
from rig import expect, finish
from sound_rig import control
from twins_rig import TWIN, Tap

WHEN = {} if "--staged" in sys.argv else NOW
with Twins() as show, Tap(ADDRESSES[0]) as tap:
    first, _, (watched, other) = show.up()
    first.must(watched, both_to(ADDRESSES[0]))
    show.send(signal.SIGSTOP, TWIN)
    time.sleep(3)
    control("one twin sends p/out0", "", count_in(tap, 1))
    counts = []
    for turn in range(32):
        if turn == 2:
            show.send(signal.SIGSTOP, "h/receiver")
            time.sleep(0.6)
            show.send(signal.SIGCONT, "h/receiver")
        first.get(other, "active") if CONTROL else first.must(other, both_to(ADDRESSES[1 + turn % 2], WHEN))
        counts.append(count_in(tap, 0.4))
    alarms = list(show.alarms())
    time.sleep(3)
    control("it is sent once the requests have ended", "", count_in(tap, 1))
    expect("p/out0 is back within 2.4 s", f"packets in each 0.4 s {counts}, alarms {alarms}", all(counts[8:]))
finish()
