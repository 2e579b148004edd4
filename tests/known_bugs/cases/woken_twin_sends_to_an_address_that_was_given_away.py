"""nmos.md: after a pause, a receiver sends nothing to a connected address until its twin has answered. While one twin is paused, the other gives p/out0's
address to p/out1. The device there must get nothing of p/out0 from the twin that wakes. --control pauses nothing."""
import signal
import time

from connectors_rig import CONTROL
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import expect, finish, give_up, wait_for
from twins_rig import TWIN, Tap


def ssrcs():
    return {packet[8:12] for _, packet in tap.packets[:]}


with Twins() as show, Tap(ADDRESSES[0]) as tap:
    first, second, (old, new) = show.up()
    first.must(old, both_to(ADDRESSES[0]))
    if not wait_for(lambda: ports_of(second, old) == [ADDRESSES[0]] * 2 and ssrcs(), 20):
        give_up("the first stream did not come")
    before = ssrcs()
    if not CONTROL:
        show.send(signal.SIGSTOP, TWIN)
    first.must(old, both_to(ADDRESSES[1]))
    first.must(new, both_to(ADDRESSES[0]))
    if not wait_for(lambda: ssrcs() - before, 20):
        give_up("the second stream did not come")
    time.sleep(1)
    tap.packets.clear()
    show.send(signal.SIGCONT, TWIN)
    wait_for(lambda: ports_of(second, new) == [ADDRESSES[0]] * 2, 20)
    time.sleep(0.5)
    stale = sum(packet[8:12] in before for _, packet in tap.packets[:])
    expect("no packet of the first stream", stale, stale == 0)
finish()
