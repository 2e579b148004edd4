"""Records made outside the nodes: when a machine stalled, and when its site's network held packets up."""

import os
import select
import socket
import struct
import time

from plan import Plan
from record import Clock, Record
from shape import PERIOD_S, ROLES, TRUCKS, gateways, monitors, pair_of, parent, receivers

WATCH_EVERY_S = PERIOD_S / 5
STALL_S = 0.004
BEACON_PORT = 9200
BEACON_EVERY_S = PERIOD_S / 2
LAG_S = 0.008
STAMP = struct.Struct("!d")


def outrank_the_nodes() -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))


def watch_core(core: int, clock: Clock, record: Record) -> None:
    os.sched_setaffinity(0, {core})
    outrank_the_nodes()
    while True:
        due = clock.now() + WATCH_EVERY_S
        time.sleep(WATCH_EVERY_S)
        if (woke := clock.now()) - due > STALL_S:
            record.add(since=round(due, 4), until=round(woke, 4))


def downstream_of(machine: str) -> list[str]:
    site = parent(machine)
    if ROLES[machine] == "cameras":
        return [gateway for venue in TRUCKS[site] for gateway in gateways(venue)]
    if ROLES[machine] == "receiver":
        return monitors(*pair_of(machine))
    near = {"gateway": gateways(site), "router": receivers(site)}.get(ROLES[machine], [])
    return [name for name in near if name != machine]


def watch_network(plan: Plan, machine: str, clock: Clock, record: Record) -> None:
    """Sends beacons within the site, and records those that come late. They explain bad frames, and excuse none."""
    outrank_the_nodes()
    names = {address: name for name, address in plan.addresses.items()}
    targets = [(plan.addresses[name], BEACON_PORT) for name in downstream_of(machine)]
    way = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    way.bind(("", BEACON_PORT))
    while True:
        for target in targets:
            way.sendto(STAMP.pack(clock.now()), target)
        due = clock.now() + BEACON_EVERY_S
        while (wait_s := due - clock.now()) > 0 and select.select([way], [], [], wait_s)[0]:
            stamp, (address, _) = way.recvfrom(STAMP.size)
            if (arrived := clock.now()) - (sent := STAMP.unpack(stamp)[0]) > LAG_S:
                record.add(sender=names[address], since=round(sent, 4), until=round(arrived, 4))
