"""Cameras and monitors, in RFC 4175's raw video. Each picture spells out its camera and frame number."""

import hashlib
import itertools
import select
import socket
import struct
import zlib
from multiprocessing.connection import Connection

import audio
from record import FPS, PERIOD_S, Frame, frame_now, sleep_until
from show import ALL_CAMERAS, BLACK_STILL, LINES, STREAMS, Show
from stalls import Span, note_lateness, outrank_the_show
from udp import HEADER, LABEL, instant_of, listen, receive

PIXEL_BYTES = 2
LINES_A_PACKET = 4
TICKS_A_FRAME = 90000 // FPS
REPEAT_MARK = bytes([0xBE, 0xDE, 0, 1, 0x10, 1, 0, 0])  # RFC 8285's one-byte form, with element 1 alone.
BLACK = bytes([128, 16])  # The still, and what a receiver repeats before it has had a picture.
SEGMENT = struct.Struct("!HHH")


def picture(camera: int, number: int, line_bytes: int) -> bytes:
    label = LABEL.pack(camera, number)
    return label + hashlib.shake_128(label).digest(LINES * line_bytes - LABEL.size)


def packets_of(camera: int, number: int, line_bytes: int) -> list[bytes]:
    pixels = picture(camera, number, line_bytes)
    packets = []
    for top in range(0, LINES, LINES_A_PACKET):
        bottom = top + LINES_A_PACKET
        sequence = (number * LINES + top) // LINES_A_PACKET
        header = HEADER.pack(0x80, 96 | (bottom == LINES) << 7, sequence % 2**16, number * TICKS_A_FRAME % 2**32,
                             camera + 1)
        segments = b"".join(SEGMENT.pack(line_bytes, line, (line + 1 < bottom) << 15) for line in range(top, bottom))
        packets.append(header + struct.pack("!H", (sequence >> 16) % 2**16) + segments
                       + pixels[top * line_bytes:bottom * line_bytes])
    return packets


def cameras(orders: Connection, show: Show) -> None:
    """And microphones. Each order is the list of cameras that are switched off, or None to end."""
    outrank_the_show()
    way_out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    stalls: list[Span] = []
    off: list[str] = []
    number = frame_now()
    while True:
        if orders.poll() and (off := orders.recv()) is None:
            return orders.send(stalls)
        number += 1
        sleep_until(number * PERIOD_S)
        for index, camera in enumerate(ALL_CAMERAS):
            if camera not in off:
                for packet, gateway in itertools.product(packets_of(index, number, show.width * PIXEL_BYTES),
                                                         show.camera_inputs(camera)):
                    way_out.sendto(packet, gateway)
        for index, sound in enumerate(show.sounds):
            if sound.removesuffix("/sound") not in off:
                for packet, gateway in itertools.product(audio.packets_of(index, number - 1), show.sound_inputs(sound)):
                    way_out.sendto(packet, gateway)
        note_lateness(stalls, number * PERIOD_S)


def read_frame(stream: tuple[str, str, int], at: float, packets: list[bytes], line_bytes: int) -> Frame:
    _, _, sequence, timestamp, ssrc = HEADER.unpack_from(packets[0])
    pixels = bytearray(LINES * line_bytes)
    marks = set()
    in_sequence = True
    for index, packet in enumerate(packets):
        in_sequence &= HEADER.unpack_from(packet)[2] == (sequence + index) % 2**16
        marked = bool(packet[0] & 0x10)
        marks.add(packet[HEADER.size:].startswith(REPEAT_MARK) or None if marked else False)
        place = HEADER.size + marked * len(REPEAT_MARK) + 2
        segments = []
        more = True
        while more:
            length, line, offset = SEGMENT.unpack_from(packet, place)
            segments.append((line * line_bytes + (offset & 0x7FFF) * PIXEL_BYTES, length))
            more = offset >= 0x8000
            place += SEGMENT.size
        for start, length in segments:
            pixels[start:start + length] = packet[place:place + length]
            place += length
    camera, captured = LABEL.unpack_from(pixels)
    number, off_grid = divmod(instant_of(timestamp, at, 90000), TICKS_A_FRAME)
    is_black = pixels == BLACK * (len(pixels) // len(BLACK))
    is_cameras = not is_black and pixels == picture(camera, captured, line_bytes)
    intact = in_sequence and not off_grid and marks in ({False}, {True}) and (is_black or is_cameras)
    source = "" if not intact else BLACK_STILL if is_black else ALL_CAMERAS[camera]
    return Frame(*stream, number, at, True in marks, source, captured, intact, ssrc, sequence, len(packets),
                 zlib.crc32(b"".join(packets)))


def monitors(orders: Connection, show: Show) -> None:
    """Says when every stream has begun, and hands over all their frames at the first order."""
    outrank_the_show(2)
    inputs = {listen(show.monitor_input(stream)): stream for stream in STREAMS if stream[1] in show.initial}
    frames: list[Frame] = []
    begun: dict[socket.socket, tuple[float, list[bytes]]] = {}
    while not orders.poll():
        for way_in in select.select(list(inputs), [], [], 0.1)[0]:
            packet, _, arrived = receive(way_in)
            if way_in not in begun and packet[0] & 0x10:
                continue  # Black, while the show starts.
            if way_in not in begun and len(begun) + 1 == len(inputs):
                orders.send("on air")
            if way_in in begun and begun[way_in][1][0][4:8] == packet[4:8]:
                begun[way_in][1].append(packet)
                continue
            # A frame that was cut short is not shown, so it is a gap, which needs an excuse like any other.
            if way_in in begun and begun[way_in][1][-1][1] & 0x80:
                frames.append(read_frame(inputs[way_in], *begun[way_in], show.width * PIXEL_BYTES))
            begun[way_in] = (arrived, [packet])
    orders.send(frames)
