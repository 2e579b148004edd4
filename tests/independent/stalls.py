"""Times at which the machine or the harness, and not the product, was late."""

import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

from record import now

STALL_S = 0.010
SHORT_STOP_S = 0.005  # A packet of a picture may be dropped once it is this late.
WATCH_S = 0.001  # A stop is measured up to this much short.
SLOW_SYNC_S = 0.25
Span = tuple[float, float]


def note_lateness(stalls: list[Span], due: float, over_s: float = STALL_S) -> None:
    if (woke := now()) - due > over_s:
        stalls.append((due, woke))


def outrank_the_show(places_below_the_top: int = 1) -> None:
    """Where that is allowed. Whatever is late excuses frames, so the show's own load must not make it late."""
    if os.geteuid() == 0:
        priority = os.sched_get_priority_max(os.SCHED_FIFO) - places_below_the_top
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))


def outrank_other_programs() -> None:
    """Monitors that are starved lose packets, and operators that are starved time their answers wrongly."""
    if os.geteuid() == 0:
        os.nice(-10)


def watch_core(orders: Connection, core: int) -> None:
    os.sched_setaffinity(0, {core})
    outrank_the_show(0)
    stalls: list[Span] = []
    due = now()
    while not orders.poll():
        for _ in range(50):
            time.sleep(WATCH_S)
            note_lateness(stalls, due + WATCH_S, SHORT_STOP_S)
            due = now()
    orders.send(stalls)


def watch_disk(orders: Connection, file: Path) -> None:
    """Every router's store is on this one disk, and two slow disks may delay an answer."""
    stalls: list[Span] = []
    with open(file, "wb", buffering=0) as probe:
        while not orders.poll(0.1):
            began = now()
            probe.write(b".")
            os.fsync(probe.fileno())
            if now() - began > SLOW_SYNC_S:
                stalls.append((began, now()))
    orders.send(stalls)


def merged(stalls: list[Span]) -> list[Span]:
    spans: list[Span] = []
    for start, end in sorted(stalls):
        if spans and start <= spans[-1][1]:
            spans[-1] = (spans[-1][0], max(end, spans[-1][1]))
        else:
            spans.append((start, end))
    return spans
