"""A machine's packet filter. Faults act on what arrives, so a sender learns no more than from a real one."""

import heapq
import random
import select
import socket
import struct
import subprocess
import time
from contextlib import ExitStack

from monitor import SO_RCVBUFFORCE
from plan import Fault, Plan
from shape import CAMERA_PORT, LEG_PORTS, NODE_PORT, ROLES, camera_machines, monitors, pair_of, parent, receivers

DETOUR = 5000  # Added to the port of a packet that is to be held or altered. The sum is below ephemeral ports.


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Network:
    def __init__(self, plan: Plan, machine: str) -> None:
        self._plan = plan
        self._machine = machine

    def __enter__(self) -> "Network":
        """Does what a site's switch would: joins the cameras' two machines, and mirrors the legs."""
        join = mirror = accept = ""
        if ROLES[self._machine] == "gateway":
            first, second = (self._plan.addresses[name] for name in camera_machines(parent(self._machine)))
            join = f"ip saddr {second} udp dport {CAMERA_PORT}-{LEG_PORTS[0] - 1} ip saddr set {first};"
        if ROLES[self._machine] == "receiver":
            first, second = (self._plan.addresses[name] for name in monitors(*pair_of(self._machine)))
            mirror = (f"ip daddr {first} udp dport {LEG_PORTS[0]}-{NODE_PORT - 1} "
                      f"ip daddr set {second} dup to {second} ip daddr set {first};")
        if ROLES[self._machine] == "monitor":  # A mirrored packet's checksum is wrong. Its pixels are checked anyway.
            senders = ", ".join(self._plan.addresses[name] for name in receivers(*pair_of(self._machine)))
            accept = f"ip saddr {{ {senders} }} udp dport 0-{DETOUR + NODE_PORT} udp checksum set 0;"
        nft(f"""table ip match {{
                  chain join {{ type filter hook prerouting priority -310; {join} }}
                  chain mirror {{ type filter hook postrouting priority 0; {mirror} }}
                  chain fault {{ type filter hook prerouting priority -300; }}
                  chain unchecked {{ type filter hook prerouting priority -290; {accept} }}
                }}""")
        return self

    def __exit__(self, *_: object) -> None:
        nft("delete table ip match")

    def suffer(self, fault: Fault) -> None:
        """Returns when the fault is over."""
        inside = self._machine in fault.machines
        if inside and fault.one_way:
            return
        senders = ", ".join(self._plan.addresses[name] for name in ROLES if (name in fault.machines) != inside)
        rule = f'add rule ip match fault iif != "lo" ip saddr {{ {senders} }} udp dport'
        if fault.kind in ("cut", "isolate", "loss"):
            share = f"numgen random mod 1000 <= {int(fault.share * 1000)}" if fault.kind == "loss" else ""
            nft(f"{rule} {fault.ports[0]}-{fault.ports[1]} {share} drop")
            time.sleep(fault.for_s)
            nft("flush chain ip match fault")
        else:
            self._detour(fault, rule)

    def _detour(self, fault: Fault, rule: str) -> None:
        """Takes the packets aside, and hands them back to this machine as if from their senders."""
        ports = range(fault.ports[0], fault.ports[1] + 1)
        with ExitStack() as sockets:
            way_back = sockets.enter_context(socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))
            ways_in = {sockets.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM)): port for port in ports}
            for way_in, port in ways_in.items():
                way_in.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
                way_in.bind(("", DETOUR + port))
            nft("\n".join(f"{rule} {port} udp dport set {DETOUR + port}" for port in ports))
            undo = subprocess.Popen(["sh", "-c", f"sleep {fault.for_s} && nft flush chain ip match fault"])
            own = self._plan.addresses[self._machine]
            held: list[tuple[float, bytes]] = []
            while held or undo.poll() is None:
                wait_s = max(0.0, held[0][0] - time.monotonic()) if held else 0.05
                for way_in in select.select(list(ways_in), [], [], wait_s)[0]:
                    payload, sender = way_in.recvfrom(2048)
                    for after_s, copy in _fate(fault, payload):
                        datagram = _datagram(sender, (own, ways_in[way_in]), copy)
                        heapq.heappush(held, (time.monotonic() + after_s, datagram))
                while held and held[0][0] <= time.monotonic():
                    way_back.sendto(heapq.heappop(held)[1], (own, 0))


def _fate(fault: Fault, payload: bytes) -> list[tuple[float, bytes]]:
    if fault.kind == "delay":
        return [(fault.amount_s, payload)]
    if fault.kind == "jitter":
        return [(random.uniform(0, fault.amount_s), payload)]
    if random.random() >= fault.share:
        return [(0, payload)]
    if fault.kind == "duplicate":
        return [(0, payload)] * 2
    altered = bytearray(payload)
    altered[random.randrange(len(altered))] ^= random.randrange(1, 256)
    return [(0, bytes(altered))]


def _datagram(sender: tuple[str, int], to: tuple[str, int], payload: bytes) -> bytes:
    """The kernel fills in IP's length and checksum, and UDP's checksum may be left out."""
    return struct.pack("!B7xBB2x4s4sHHH2x", 0x45, 64, socket.IPPROTO_UDP, socket.inet_aton(sender[0]),
                       socket.inet_aton(to[0]), sender[1], to[1], 8 + len(payload)) + payload
