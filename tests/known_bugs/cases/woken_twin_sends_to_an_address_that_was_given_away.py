"""nmos.md: after a pause, a receiver sends nothing to a connected address until its twin has answered. While one twin is paused, the other gives p/out0's
address to p/out1. The device there must get nothing of p/out0 from the twin that wakes, though the other is slow to answer it. The video is raw, which a twin sends unaided. --control pauses nothing."""
import re
import signal
import time

from connectors_rig import CONTROL
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import expect, finish, give_up, wait_for
from twins_rig import TWIN, Tap


def ssrcs():
    return {packet[8:12] for _, packet in tap.packets[:]}


show = Twins()
show.text = re.sub(r"jpeg \d+x\d+", "raw 64x36 4:2:2 8-bit", show.text)
with show, Tap(ADDRESSES[0]) as tap:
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
    show.send(signal.SIGSTOP, "h/receiver")
    show.send(signal.SIGCONT, TWIN)
    time.sleep(0.2)
    show.send(signal.SIGCONT, "h/receiver")
    wait_for(lambda: ports_of(second, new) == [ADDRESSES[0]] * 2, 20)
    time.sleep(0.5)
    stale = sum(packet[8:12] in before for _, packet in tap.packets[:])
    expect("no packet of the first stream", stale, stale == 0)
finish()
