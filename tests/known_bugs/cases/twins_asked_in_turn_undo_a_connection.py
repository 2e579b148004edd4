"""nmos.md: "use whichever is up. Each tells the other at once". With no fault, a control system moves a sender at one twin, waits for the answer, and then sets
its `master_enable` at the other. The first twin has answered before the second knows, so the old address comes back at both, with no alarm.
--control waits 0.3 s between the two."""
import time

from connectors_rig import CONTROL, NOW
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import expect, finish

with Twins() as show:
    first, second, (sender, _) = show.up()
    undone = 0
    for _ in range(20):
        port = next(port for port in ADDRESSES if port not in ports_of(first, sender))
        first.must(sender, both_to(port))
        time.sleep(0.3 if CONTROL else 0)
        second.must(sender, {"master_enable": True, **NOW})
        time.sleep(0.6)
        undone += ports_of(first, sender) != [port] * 2
    expect("each of 20 connections stays", f"{undone} undone", not undone)
finish()
