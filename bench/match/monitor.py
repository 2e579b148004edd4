"""Listens to both legs of one pair of receivers' streams. The kernel stamps each packet, so the monitor may take its time."""

import os
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress

from merge import Copy, Merge, Sight
from record import Record
from shape import FPS, STREAMS, frame_at

SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
SETTLED_S = 1.0  # from a frame's capture to its verdict
IN_THE_KERNEL_S = 0.1  # from a packet's stamp to its socket


def listen(port: int) -> socket.socket:
    way_in = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    way_in.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
    way_in.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    way_in.bind(("", port))
    return way_in


def drain(way_in: socket.socket, leg: int) -> Iterator[Copy]:
    with suppress(BlockingIOError):
        while True:
            packet, ancillary, _, _ = way_in.recvmsg(2048, 64)
            seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
            yield Copy(seconds + nanoseconds / 1e9, leg, packet)


def run_monitor(pair: tuple[str, int], start_s: float, record: Record) -> None:
    """Records each change in what a stream shows, and every five seconds how far it has got."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # Taking packets in comes first.
    legs = {index: [listen(stream.port(leg)) for leg in (0, 1)]
            for index, stream in enumerate(STREAMS) if (stream.hub, stream.pair) == pair}
    first = frame = frame_at(start_s)
    merges = {index: Merge(STREAMS[index], first) for index in legs}
    waiting: dict[int, list[Copy]] = {index: [] for index in legs}
    seen: dict[int, Sight] = {}
    whole_after_ms: Counter[int] = Counter()
    while True:
        time.sleep(0.1)
        horizon = time.time() - IN_THE_KERNEL_S
        for index, ways_in in legs.items():
            copies = sorted([*waiting[index], *drain(ways_in[0], 0), *drain(ways_in[1], 1)])
            waiting[index] = [copy for copy in copies if copy.arrived >= horizon]
            for copy in copies[:len(copies) - len(waiting[index])]:
                merges[index].add(copy)
        while frame < frame_at(horizon - SETTLED_S):
            for index, merge in merges.items():
                if (sight := merge.close(frame)) != seen.get(index):
                    record.add(stream=index, frame=frame, sight=sight)
                    seen[index] = sight
                if sight.verdict in ("good", "late"):
                    whole_after_ms[round(merge.whole_after_s * 1000)] += 1
            frame += 1
            if (frame - first) % (5 * FPS) == 0:
                record.add(before=frame, whole_after_ms=whole_after_ms)
                whole_after_ms.clear()
