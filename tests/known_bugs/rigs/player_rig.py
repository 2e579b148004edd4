"""Free-running cameras with a cue in each frame, whose packets are sent at times that the case lists beforehand."""
import collections
import gc
import select
import socket
import struct
import time

from media_rig import BASE, DEVICES, INPUTS, JPEG, Helper, Monitors, anc, host, hub, rtp, scan_of, tai, venue

TWINS = ["v/g1", "v/g2"]
Sending = tuple[float, str, int, bytes]  # When, to which gateway and port, and what.


class Player(Helper):
    def loop(self, pipe) -> None:
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        out.bind((DEVICES, BASE + 99))
        gc.disable()
        (sendings,) = pipe.recv()
        longest_stall = 0.0
        for due, address, port, packet in sendings:
            select.select([], [], [], max(0, due - tai()))
            longest_stall = max(longest_stall, tai() - due)
            out.sendto(packet, (address, port))
        pipe.send(longest_stall)

    def play(self, sendings: list[Sending]) -> float:
        """Returns once all have aired, with the most by which one was sent late."""
        longest_stall = self.call(sorted((due, host(gateway), *rest) for due, gateway, *rest in sendings))
        time.sleep(0.5)
        return longest_stall


def picture(camera: int, index: int) -> tuple[int, bytes]:
    scan = struct.pack("!IBBBB", 0, 1, 50, 32, 18) + scan_of(camera, index, 300)
    return INPUTS + 2 * camera, rtp(scan, index, index * 1800, 9 + camera, True, 26)


def cue(camera: int, index: int) -> tuple[int, bytes]:
    body = anc(camera, index)
    payload = struct.pack("!HHBBH", 0, len(body), 1, 0, 0) + body
    return INPUTS + 2 * camera + 1, rtp(payload, index, index * 1800, 99 + camera, True, 100)


def show_keys(cameras: int, monitors: Monitors, twins: bool = True) -> dict:
    """Each camera has an output, whose data goes to the monitor of the camera's number."""
    free = {"timing": "arrival", "offset_ms": 3}
    inputs = [{"name": f"c{n}", "rtp": f"0.0.0.0:{INPUTS + 2 * n}", "format": JPEG, **free,
               "data": {"rtp": f"0.0.0.0:{INPUTS + 2 * n + 1}", **free}} for n in range(cameras)]
    outputs = [{"name": f"o{n}", "initial": f"v/c{n}", "format": JPEG, "data": {"rtp": {"to": monitors.to(n)}}}
               for n in range(cameras)]
    return {"name": "s", "video": {"mbps": 1}, "network": {"paths": 2, "delay_ms": 1},
            "venue": [venue("v", inputs, twins=twins)], "hub": [hub("h")],
            "production": [{"name": "p", "delay_ms": 300, "window_ms": 40, "output": outputs}]}


def airings(monitors: Monitors, camera: int) -> collections.Counter[int]:
    """How often each of the camera's cues has aired."""
    return collections.Counter(index for cues in monitors.data(camera).values() for _, index in cues)
