"""RTP's header, and sockets whose packets carry the kernel's stamp, so that a late reader knows when they came."""

import socket
import struct

from record import TAI_AHEAD_S
from show import Address

SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
HEADER = struct.Struct("!BBHII")
LABEL = struct.Struct("!BQ")  # a source and a frame, within a picture or a sound


def listen(address: Address) -> socket.socket:
    way_in = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    way_in.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    way_in.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    way_in.bind(address)
    return way_in


def receive(way_in: socket.socket) -> tuple[bytes, Address, float]:
    packet, ancillary, _, source = way_in.recvmsg(2048, 64)
    seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
    return packet, source, seconds + nanoseconds / 1e9 + TAI_AHEAD_S


def instant_of(timestamp: int, arrived: float, ticks_a_second: int) -> int:
    """In ticks since the epoch, of which a timestamp has only the lowest 32 bits."""
    present = int(arrived * ticks_a_second)
    return present - ((present - timestamp + 2**31) % 2**32 - 2**31)
