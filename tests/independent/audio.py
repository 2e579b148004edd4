"""Microphones and loudspeakers, in ST 2110-30's L16. Each frame's samples spell out their sound and frame number."""

import hashlib
import socket
import zlib
from collections.abc import Iterator
from multiprocessing.connection import Connection

from record import FPS, SILENCE, Sound
from show import SOUND_STREAMS, SOUNDS, Show
from udp import HEADER, LABEL, arrivals, instant_of, listen

RATE = 48000
SAMPLE_BYTES = 2
SAMPLES_A_FRAME = RATE // FPS
SAMPLES_A_PACKET_IN = 320
PACKETS_A_FRAME_OUT = 20
FADE_BYTES = RATE * 4 // 1000 * SAMPLE_BYTES


def samples(sound: int, number: int) -> bytes:
    label = LABEL.pack(sound, number)
    return hashlib.shake_128(b"sound" + label).digest(SAMPLES_A_FRAME * SAMPLE_BYTES - LABEL.size) + label


def packets_of(sound: int, number: int) -> Iterator[bytes]:
    whole = samples(sound, number)
    for first in range(0, SAMPLES_A_FRAME, SAMPLES_A_PACKET_IN):
        stamp = number * SAMPLES_A_FRAME + first
        yield (HEADER.pack(0x80, 97, stamp // SAMPLES_A_PACKET_IN % 2**16, stamp % 2**32, 100 + sound)
               + whole[first * SAMPLE_BYTES:(first + SAMPLES_A_PACKET_IN) * SAMPLE_BYTES])


def read_sound(stream: tuple[str, str, int], number: int, at: float, packets: list[bytes]) -> Sound:
    heard = b"".join(packet[HEADER.size:] for packet in packets)
    sound, captured = LABEL.unpack(heard[-LABEL.size:])
    silent = not any(heard[FADE_BYTES:])
    made = bytes(len(heard)) if silent else samples(sound, captured)
    first = number * PACKETS_A_FRAME_OUT
    intact = heard[FADE_BYTES:] == made[FADE_BYTES:] and all(
        HEADER.unpack_from(packet)[2] == (first + index) % 2**16 for index, packet in enumerate(packets))
    source = "" if not intact else SILENCE if silent else SOUNDS[sound]
    return Sound(*stream, number, at, source, captured, heard != made, zlib.crc32(b"".join(packets)))


def speakers(orders: Connection, show: Show) -> None:
    """Hands over every whole frame of sound at the first order. One that was cut short is a gap."""
    inputs = {listen(show.speaker_input(stream)): stream for stream in SOUND_STREAMS}
    sounds: list[Sound] = []
    begun: dict[socket.socket, tuple[int, list[bytes]]] = dict.fromkeys(inputs, (0, []))
    for way_in, packet, arrived in arrivals(inputs, orders):
        number = instant_of(HEADER.unpack_from(packet)[3], arrived, RATE) // SAMPLES_A_FRAME
        if number != begun[way_in][0]:
            begun[way_in] = (number, [])
        (packets := begun[way_in][1]).append(packet)
        if len(packets) == PACKETS_A_FRAME_OUT:
            sounds.append(read_sound(inputs[way_in], number, arrived, packets))
    orders.send(sounds)
