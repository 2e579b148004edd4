"""Pictures in RFC 4175's raw video. Every row says which camera and frame it is from."""

import hashlib
import struct

from shape import FPS, LAYOUT

ROWS = 16
FORMAT = f"raw {LAYOUT.width}x{ROWS} 4:2:2 8-bit"
PIXEL_BYTES = 2
ROW_BYTES = LAYOUT.width * PIXEL_BYTES
PACKETS = LAYOUT.packets
TICKS_A_FRAME = 90000 // FPS
LABEL = struct.Struct("!HQ")
HEADER = struct.Struct("!BBHII")
SEGMENT = struct.Struct("!HHH")
HAS_EXTENSION = 0x10


def rows_of(camera: int, frame: int) -> list[bytes]:
    label = LABEL.pack(camera, frame)
    noise = hashlib.shake_128(label).digest(ROWS * ROW_BYTES)
    return [label + noise[at + LABEL.size:at + ROW_BYTES] for at in range(0, len(noise), ROW_BYTES)]


_TOPS = range(0, ROWS, ROWS // PACKETS)
_SEGMENTS = [b"".join(SEGMENT.pack(ROW_BYTES, row, (row + 1 < top + _TOPS.step) << 15)
                      for row in range(top, top + _TOPS.step)) for top in _TOPS]


def packets_of(camera: int, frame: int) -> list[bytes]:
    """They depend on nothing else, so two machines can send the very same ones."""
    rows = rows_of(camera, frame)
    packets = []
    for index, top in enumerate(_TOPS):
        sequence = frame * PACKETS + index
        header = HEADER.pack(0x80, 96 | (index + 1 == PACKETS) << 7, sequence % 2**16,
                             frame * TICKS_A_FRAME % 2**32, camera + 1)
        packets.append(b"".join([header, struct.pack("!H", (sequence >> 16) % 2**16), _SEGMENTS[index],
                                 *rows[top:top + _TOPS.step]]))
    return packets


def pieces_of(packet: bytes) -> list[tuple[int, bytes]]:
    """Its pixels, each run of them with its place in the picture. Raises struct.error if it is malformed."""
    at = HEADER.size
    if packet[0] & HAS_EXTENSION:
        at += 4 + 4 * struct.unpack_from("!H", packet, at + 2)[0]
    at += 2
    places = []
    more = True
    while more:
        length, row, offset = SEGMENT.unpack_from(packet, at)
        places.append((row * ROW_BYTES + (offset & 0x7FFF) * PIXEL_BYTES, length))
        more = offset >= 0x8000
        at += SEGMENT.size
    pieces = []
    for place, length in places:
        pieces.append((place, packet[at:at + length]))
        at += length
    return pieces
