"""A truck's cameras. Two machines send the same packets, so that a stall of one is not taken for a fault."""

import socket

from picture import packets_of
from plan import Plan
from record import Clock, Record
from shape import CAMERA_PORT, CAMERAS, PERIOD_S, TRUCKS, camera_port, capture, frame_at, gateways, parent

STALE_S = 3 * PERIOD_S


def run_cameras(plan: Plan, truck: str, clock: Clock, record: Record) -> None:
    way_out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    way_out.bind(("", CAMERA_PORT))
    cameras = [(index, [(plan.addresses[gateway], camera_port(camera)) for gateway in gateways(parent(camera))])
               for index, camera in enumerate(CAMERAS) if parent(camera) in TRUCKS[truck]]
    frame = frame_at(clock.now())
    while True:
        frame += 1
        sends = [(packet, to) for index, twins in cameras for packet in packets_of(index, frame) for to in twins]
        clock.sleep_until(capture(frame))
        for packet, to in sends:
            way_out.sendto(packet, to)
        if (done := clock.now()) > capture(frame + 1):
            record.add(since=capture(frame), until=done)
            frame = max(frame, frame_at(done - STALE_S))
