#!/usr/bin/env python3
"""Cuts one production 400 times a second, while its desk, a router and two disks stall in turn.

It prints what each stall costs, and fails if a frame is lost, an answer disagrees with the as-run log, or a router's
control thread is half full for a second. It wants six free cores, `cc`, and 200 loopback ports from $BASE_PORT.
"""

import argparse
import collections
import contextlib
import csv
import http.client
import io
import itertools
import json
import os
import random
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO

Json = dict[str, Any]
HOST = "127.0.0.1"
BASE = int(os.environ.get("BASE_PORT", "15000"))
API = BASE + 50
ROUTERS = ["h/r1", "h/r2", "h/r3"]
OUTPUTS = [f"busy/out{number}" for number in range(1, 21)]
OPERATORS, SOCKETS, CAMERAS = 4, 20, 12
FPS = 50
MOST_FULL = 0.5
HANGING_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { while (!access("hung", F_OK)) usleep(10000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""


def show_text(venues: int) -> str:
    """Each venue after the first also follows the tally."""
    text = 'name = "burst"\nvideo = { mbps = 0.05 }\nnetwork = { paths = 2, delay_ms = 5 }\n'
    for number in range(venues):
        text += f'[[venue]]\nname = "v{number}"\naddress = "{HOST}:{BASE + 60 + 10 * number}"\ncameras = {CAMERAS}\n'
        text += f'tally = [{{ to = "{HOST}:{BASE + 51 + number}" }}]\n' if number else ""
    routers = ", ".join(f'{{ address = "{HOST}:{BASE + 10 * number}" }}' for number in range(3))
    return text + f"""[[hub]]
name = "h"
router = [{routers}]
receiver = {{ address = "{HOST}:{BASE + 30}" }}
desk = {{ address = "{HOST}:{BASE + 40}", listen = "{HOST}:{API}" }}
[[production]]
name = "busy"
on_air = true
outputs = {len(OUTPUTS)}
[[production]]
name = "quiet"
outputs = 1
"""


class Show:
    """Each node is a process of its own."""

    def __init__(self, stack: contextlib.ExitStack, program: str, venues: int) -> None:
        self.program = program
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (self.folder / "show.toml").write_text(show_text(venues))
        library = self.folder / "hang.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=HANGING_DISK, text=True, check=True)
        self.run("secrets", "show.toml")
        self.tokens = [self.run("token", "add", f"operator{number}", "--production", "*").split()[0]
                       for number in range(OPERATORS + 1)]
        roles = {**{f"v{number}": "venue" for number in range(venues)}, **dict.fromkeys(ROUTERS, "router"),
                 "h/receiver": "receiver", "h/desk": "desk"}
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        for name, role in roles.items():
            settings = {"LD_PRELOAD": str(library)} if name in ROUTERS[:2] else {}
            node = self.nodes[name] = subprocess.Popen([program, role, "show.toml", name], cwd=self.folder,
                                                       stderr=subprocess.DEVNULL, env=os.environ | settings)
            stack.callback(node.wait)
            stack.callback(node.kill)
        for _ in range(300):
            time.sleep(0.1)
            with contextlib.suppress(OSError, KeyError):
                if all(output["live"] for output in self.call("/v1/outputs")["outputs"]):
                    time.sleep(3)
                    return
        sys.exit("The show did not come up.")

    def run(self, *words: str) -> str:
        return subprocess.run([self.program, *words], cwd=self.folder, capture_output=True, text=True, check=True).stdout

    def fetch(self, path: str) -> str:
        with contextlib.closing(http.client.HTTPConnection(HOST, API, timeout=60)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.tokens[-1]}"})
            return connection.getresponse().read().decode()

    def call(self, path: str) -> Any:
        return json.loads(self.fetch(path))

    def lost_frames(self) -> int:
        nodes = self.call("/v1/status?metric=output_frames_total")["nodes"]
        counts = [metric for node in nodes for metric in node.get("metrics", [])]
        if not counts:
            sys.exit("The receiver did not answer.")
        return sum(int(count["value"]) for count in counts if count["labels"]["kind"] != "picture")

    def control_seconds(self, name: str) -> float:
        threads = Path(f"/proc/{self.nodes[name].pid}/task").iterdir()
        control = next(thread for thread in threads if "control" in (thread / "comm").read_text())
        return int((control / "schedstat").read_text().split()[0]) / 1e9

    @contextlib.contextmanager
    def stopped(self, name: str) -> Iterator[None]:
        self.nodes[name].send_signal(signal.SIGSTOP)
        yield
        self.nodes[name].send_signal(signal.SIGCONT)


@dataclass
class Take:
    output: str
    camera: str
    sent: float
    answer: Json = field(default_factory=dict)
    took_s: float = 0


class Operators:
    """Each take is dated and numbered, and has the usual patience. A few outputs and cameras are far busier than the rest."""

    def __init__(self, show: Show, rate: int, venues: int) -> None:
        self.takes: list[Take] = []
        self.is_over = False
        self._rate = rate
        self._cameras = [f"v{venue}/cam{number}" for number in range(1, CAMERAS + 1) for venue in range(venues)]
        self._ahead_s = show.call("/v1/clock")["frame"] / FPS - time.monotonic()
        self._sockets = [self._open(show.tokens[seat % OPERATORS]) for seat in range(SOCKETS)]
        threading.Thread(target=self._cut, daemon=True).start()

    def _open(self, token: str) -> socket.socket:
        link = socket.create_connection((HOST, API))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall((f"GET /v1/commands HTTP/1.1\r\nHost: {HOST}:{API}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
                      f"Authorization: Bearer {token}\r\n\r\n").encode())
        threading.Thread(target=self._read, args=(link.makefile("rb"),), daemon=True).start()
        return link

    def _read(self, stream: BinaryIO) -> None:
        with contextlib.suppress(OSError, ValueError):
            while stream.readline().strip():
                pass
            while True:
                kind, size = stream.read(2)
                text = stream.read(int.from_bytes(stream.read(2), "big") if size == 126 else size)
                if kind == 0x81 and "id" in (answer := json.loads(text)):
                    take = self.takes[answer["id"]]
                    take.answer, take.took_s = answer, time.monotonic() - take.sent

    def _cut(self) -> None:
        draw = random.Random(1)
        # The busiest output gets 32 takes a second of its 50 frames, and the idlest 8.
        output_weights = [1 - rank / 25 for rank in range(len(OUTPUTS))]
        camera_weights = [1 / rank for rank in range(1, len(self._cameras) + 1)]
        began = time.monotonic()
        for number in itertools.takewhile(lambda _: not self.is_over, itertools.count()):
            time.sleep(max(0, began + number / self._rate - time.monotonic()))
            take = Take(draw.choices(OUTPUTS, output_weights)[0], draw.choices(self._cameras, camera_weights)[0],
                        time.monotonic())
            self.takes.append(take)
            text = json.dumps({"type": "take", "id": number, "changes": {take.output: [take.camera]},
                               "sender": f"console{number % SOCKETS}", "sequence": number,
                               "pressed_frame": int((take.sent + self._ahead_s) * FPS)}).encode().ljust(126)
            self._sockets[number % SOCKETS].sendall(struct.pack("!BBH4x", 0x81, 0xFE, len(text)) + text)


@dataclass
class Cost:
    lost: int = 0
    fullness: list[float] = field(default_factory=list)  # Of the fullest router's control thread, in each second.
    takes: list[Take] = field(default_factory=list)


def play_round(show: Show, wait: Callable[[int], None]) -> Iterator[str]:
    """A minute. It names each part as that ends."""
    wait(8)
    yield "no fault"
    with show.stopped("h/desk"):
        wait(14)
    wait(6)
    yield "the desk stops for 14 s"
    for router in ROUTERS + ROUTERS[1:2]:
        with show.stopped(router):
            wait(1)
        wait(2)
    yield "a router stops for 1 s"
    (show.folder / "hung").touch()
    wait(16)
    (show.folder / "hung").unlink()
    wait(4)
    yield "two disks hang for 16 s"


def measure(show: Show, operators: Operators, minutes: int) -> dict[str, Cost]:
    costs: dict[str, Cost] = collections.defaultdict(Cost)
    fullness: list[float] = []

    def wait(seconds: int) -> None:
        for _ in range(seconds):
            began, before = time.monotonic(), [show.control_seconds(router) for router in ROUTERS]
            time.sleep(1)
            used = max(show.control_seconds(router) - was for router, was in zip(ROUTERS, before))
            fullness.append(used / (time.monotonic() - began))

    lost, sent = show.lost_frames(), 0
    for _ in range(minutes):
        for part in play_round(show, wait):
            cost, lost_now, takes = costs[part], show.lost_frames(), operators.takes[sent:]
            cost.lost += lost_now - lost
            cost.takes += takes
            cost.fullness += fullness
            fullness.clear()
            lost, sent = lost_now, sent + len(takes)
    return costs


def count_wrong_answers(show: Show, takes: list[Take]) -> int:
    """Each acknowledged take is in the log as it was answered, and no refused one is."""
    rows = csv.DictReader(io.StringIO(show.fetch("/v1/as-run.csv?production=busy").lstrip("\ufeff")))
    logged = {int(row["sequence"]): (row["output"], row["cameras"], int(row["frame"]))
              for row in rows if "/console" in row["sender"]}
    expected = {number: (take.output, take.camera, take.answer["frame"]) if result == "ack" else None
                for number, take in enumerate(takes) if (result := take.answer.get("result")) in ("ack", "refused")}
    return sum(logged.get(number) != row for number, row in expected.items())


def report(costs: dict[str, Cost]) -> None:
    print(f"{'':26}{'lost':>6}{'control: mean':>15}{'worst':>7}{'ack':>8}{'refused':>9}{'unknown':>9}{'median ack':>12}")
    for part, cost in costs.items():
        results = collections.Counter(take.answer.get("result", "unknown") for take in cost.takes)
        took_s = statistics.median([take.took_s for take in cost.takes if take.answer.get("result") == "ack"] or [0])
        print(f"{part:26}{cost.lost:6}{statistics.mean(cost.fullness):15.0%}{max(cost.fullness):7.0%}"
              f"{results['ack']:8}{results['refused']:9}{results['unknown']:9}{took_s * 1000:9.0f} ms")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="such as build/framelock")
    parser.add_argument("--minutes", type=int, default=10)
    parser.add_argument("--rate", type=int, default=400, help="takes a second")
    parser.add_argument("--venues", type=int, default=1, choices=range(1, 10), help="all but the first have tally")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        show = Show(stack, os.path.abspath(options.program), options.venues)
        operators = Operators(show, options.rate, options.venues)
        costs = measure(show, operators, options.minutes)
        operators.is_over = True
        time.sleep(3)
        report(costs)
        wrong = count_wrong_answers(show, operators.takes)
    lost = sum(cost.lost for cost in costs.values())
    worst = max(max(cost.fullness) for cost in costs.values())
    print(f"{len(operators.takes)} takes, {wrong} wrong answers, {lost} lost frames, control at worst {worst:.0%} full")
    return 0 if wrong == 0 and lost == 0 and worst < MOST_FULL else 1


if __name__ == "__main__":
    sys.exit(main())
